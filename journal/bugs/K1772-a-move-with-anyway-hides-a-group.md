# K1772: after `home change --anyway`, a replacement succeeds and misses a group

**Open, as what is left of K1113.** Found by a tester, a model, at `0d3cf5e7`. That bug had been called closed, since the move now takes a flag.

1. Register a laptop at the home H, save the phrase, and copy the profile to a phone.
2. Stop H. On the phone, run `home change OTHER --anyway`, and `join LINK`.
3. Start H. On the laptop, run `key replace`. It exits 0, with no warning.
4. On the phone, run `history GROUP`. It still reads, 40 s later, with every server up.

The group follows OTHER, and the laptop has told only H. Step 2 does warn, and names `key sync`, but a thief who holds the phone will not run that.

**Expected failure.** K1113's, in `crates/guildhall/tests/cli/stolen_devices.rs`.
