# K1331: an old kept copy outranks the standby's

**Fixed.** Found by the third tester of stores and rescues, a model, by reading, and then in 2 of 2 runs on real processes. The fix of K1101 caused it, and no release had it.

**How it showed.** A server keeps the copy of a rescue that was settled away. It becomes the standby, is passed over by a reopening, and is named again. `standby show` then says "not whole yet", and `rescue` is refused.
`group reopen --server` goes on from the passed-over copy, and loses messages that the standby had.

**Cause.** The passed-over copy found its number taken, and got one that no chain can reach. Copies were ranked by that number.

**Fix.** A former standby's copy ranks by the last tenure of its chain.

**Test.** `a_rescue_takes_the_standbys_copy_although_a_beaten_and_a_passed_over_one_lie_beside_it`, seen to fail first.
