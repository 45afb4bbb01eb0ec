# K2657: a replaced key's founding said to repeat it

**Fixed.** Found by a tester of the clients, a model. `group create` exited 7, and advised a repeat that could never work.

**Cause.** A block is final only once the entry is withdrawn, and only members could withdraw. A founder is none until that very entry.

**Fix.** The chain's owner can withdraw too, within the same allowance. The server drops the empty group as it does any. The test is `a_founding_by_a_replaced_key_is_refused_for_good`.
