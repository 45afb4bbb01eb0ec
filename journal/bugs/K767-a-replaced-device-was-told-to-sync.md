# K767: `key sync` on a replaced device advised itself

Found by the tester of a season of use, a model (the case `season/10`). It exited 8, said that an earlier key may still work, and advised `key sync`.

**Cause.** Every failure got those words.

**Fix.** If a group or the home says that the key is outdated, that is the error, with `key restore` as its next step. Other failures are still listed.

**Test.** `key_sync_on_a_replaced_device_says_to_restore`, which fails on 0.5.0.
