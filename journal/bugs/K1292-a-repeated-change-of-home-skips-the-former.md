# K1292: a repeated change of home skipped the former one

**Fixed.** Found by the third reviewer of keys, a model. `--phrase home change` from a silent home failed, and said to repeat it. The repeat exited 0, although another device's group still named that home.

**Cause.** [K1010](K1010-a-change-of-home-misses-another-devices-groups.md)'s fix demanded an answer only of the present home, which by then was the new one.

**Fix.** With `--phrase`, a change also demands one of each former home in the profile. `unregister` does not, since it cannot be run without the phrase.

**Cost.** While a former home is gone for good, a change succeeds only without `--phrase`, as its warning says. Each home's vault is read once for each of the profile's homes.

**Test.** `a_change_of_home_with_the_phrase_fails_until_it_has_read_the_former`, seen to fail on the program without the fix.
