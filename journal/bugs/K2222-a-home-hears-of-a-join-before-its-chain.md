# K2222: a home hears of a join before it has the chain

**Not changed: the answer is true.** `a_move_that_the_home_cannot_be_told_of_changes_nothing` failed once on a busy machine, and passed ten times after. `key replace` exited 3, since a group had answered late.

By reading, an authority owes a home that was down both the join and the chain, and repeats each on a backoff of its own. In between, the home lists a group that it cannot find. The command then says that it did only a part, and to repeat it.

To hold the join back would have it say that all is done. To send the chain with each try would multiply the calls to a dead home.

The test now repeats the command after that one error. It still demands that the phone is shut out once the command succeeds.
