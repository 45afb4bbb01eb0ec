# K1820: going back to an earlier server's copy does not stop the present server

**Open.** Found by a model, while it fenced a handoff's target.

The owner cannot reach the group's server, and runs `group reopen --server` at a former one that still has a copy. If a home answers that one, it goes on with no flag. The present server, if it runs and is cut off from both, gives receipts that are lost.

A handoff's target had the same hole, and now needs `--risk-fork`. The same rule here is one line in `tenure::loss`, for `Seat::Chosen`. It was left because going back after a lost server is the manual's ordinary repair, and scripts that follow 0.6.0's manual run it with no flag.

**Expected failure.** `a_server_that_is_cut_off_confirms_nothing_once_the_owner_has_gone_back_to_an_earlier_copy`, in `known/two_histories.rs`.
