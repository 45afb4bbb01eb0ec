# K1022: `confirm-silence` did nothing

**Fixed.** Found on real processes by the tester of [the start rule and the lease](../decisions/the-start-rule-and-the-lease.md), a model, before any release had it.

Two replicas had restarted and were waiting. The command reached the third, and went by its memory. It now asks the witnesses anew. A first try, which gave up those with no answer in 20 s, still failed the tester's script.

The test is `the_operators_word_counts_at_a_replica_that_has_run_all_along` in `one_history/starts.rs`. It was written after the fix, and not run without it.
