# K729: a rescue that loses its last witness drops the owner's order

**Fixed.** Found by the tester of handoffs and rescues, a model, in the case `rescue/08`. The rescue exited 3, and `server reopen --anyway` then needed the owner again.

**Cause.** The record spent the order, and was filed although its tenure never began.

**Fix.** [The tenure is stored with the record](../decisions/store-a-loss-then-show-it.md). It waits, fails `status`, and serves on any witness's word or on `--anyway`.

**Test.** `the_operator_finishes_a_rescue_that_has_lost_its_last_witness`.
