# K1258: a slow command set the tail's cursor back

**Fixed.** Found by the tester of the record, a model. After an older and then a newer backup, `history` ended after a `tail` had read on, and the next tail showed the same positions again.

**Cause.** Both processes went back for the commits that the newer backup had brought. Rust's merge applied the slow one's step back to the other's cursor, which had taken it already. TypeScript compares the numberings.

**Fix.** A step back for a numbering that the store has too is applied only to the merge's base.

**Test.** `a_slow_process_does_not_set_back_…` in `whole/lost_stays.rs`. It was not run without the fix. The tester's script failed without it.
