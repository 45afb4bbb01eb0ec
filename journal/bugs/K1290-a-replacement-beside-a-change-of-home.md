# K1290: a replacement beside a change of home failed both

**Fixed.** Found by the third reviewer of keys, a model. While `home change` waited for a silent server, `key replace` in the same profile said that the new home had no account, and advised `--all-listed`. The change then failed too, under the old key.

**Cause.** [K1202](K1202-a-change-of-home-failed-a-join.md) let other commands pass the change before it had begun the new vault.

**Fix.** The change deposits before it shares the lock, and tells its groups again if the key has changed meanwhile. Having the replacement wait was weighed: a silent server would then keep a stolen key alive.

**Cost.** One more call to the new home in each change.

**Test.** `a_replacement_and_a_change_of_home_that_it_overtakes_both_succeed`, seen to fail on the program without the fix.
