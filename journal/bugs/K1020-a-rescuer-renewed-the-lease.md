# K1020: a rescuer's answer renewed the lease

**Fixed.** Found on real processes by the tester of [the start rule and the lease](../decisions/the-start-rule-and-the-lease.md), a model, before any release had it.

When the link returned after a rescue, 6 of 10 writes got receipts and were lost. Any answer renewed the lease, and the chain was read only afterwards. Now only a vouch for the chain does.

The test is `the_rescuers_answer_renews_no_lease` in `one_history/leases.rs`. It was written with the fix.
