# K1112: a failed replacement leaves the next key

**Fixed, in two steps.** Found by the tester of replaced keys, a model. A `key replace` that reached nobody left the phone with the key that the laptop chose next. After two tries the phone had a later one, and locked the user out.

**Cause.** A key follows from the phrase and its number, and nobody had heard of that number.

**First fix.** In both clients a replacement fails, and gives no key, if it has asked and neither a home nor a group has answered. `key restore` with no home now also fails if all its groups are silent.

**What that left.** A device that gets an answer, stores its key, and dies or loses the network before anybody takes it, still holds the next key. So does one with no home and no group to ask. Weighed and not tried: a random step, which can still leave the stolen key the higher; numbers from the clock, which need another bound on what an authority is believed; and having a server take the certificate before the key is handed over, which looks best but changes the libraries' contract.

**Tests.** `a_replacement_that_nobody_answers_leaves_the_device_no_new_key` in `crates/guildhall/tests/cli/stolen_devices.rs`, and its like in `clients/typescript/test/recovery.test.ts`. `what_waits_when_a_key_is_replaced_goes_once_the_new_key_is_announced` had replaced a key with nobody answering, and now has a second group that does.

## The key is lodged before it is handed over

`replacement` now has every home take the certificate before it returns, and the groups too unless the client's own home has taken it. If nobody takes it, the caller gets no key. A later replacement succeeds only once all of those have answered, so it passes that number.
The change of contract is small: a crash before the keyring is stored loses nothing, since the phrase gives it again. A device with no home and no group is refused with `NobodyToTell`. `key restore` had used a replacement to learn the number, and now has `latest_keys`.

**Cost.** One more call to each home. The old key can be refused from the return of `replacement`, and not only from the announcement.

**What nobody can know.** Every server that took the key may then lose it or be given up: a home that is restored after the phone was cut off, or a group that no home lists, reached while all listed ones were down.
The laptop then hears just what it would if the phone had never tried, and a group keeps only the number. The restored home does put the replacement in doubt, and the one with `--all-listed` that follows passes the number.

**Tests.** The two `a_replacement_that_was_cut_off_...` in `crates/client/tests/client/keys.rs`, their like in TypeScript, and `a_replacement_that_nobody_can_take_leaves_the_device_no_new_key`.
