# K147: a tried backup takes part as the replica that is running

**Fixed.** Found by the tester of the operator's procedures, a model, on real processes, with a control that passed.

**How it showed.** Replica 2's backup ran for 6 s on a spare machine. The real replica 2 then counted as a copy, unseen. The next replacement was shut out, with advice that would have held every group.

**It was worse.** The tester's lead was right in effect. In the log's simulation the trial won an election with one peer and committed there, while the real replica committed other entries with the third.

**Cause.** The start rule takes the process before it for dead, and needs only calls that go out. So a second process passed it, began a new generation and could campaign. The first never looked at the rule again.

**Fix.** An address leads to one process at a time. A start acts only on answers that it asked for after a peer's call had reached it, and it asks its peers for such a call. Until then `status` says that nobody reaches it.
If the address does move while the first process runs, that hears of the later generation, leaves Raft, and waits at the gate. It comes back by itself if the address does.

**Not taken.** Letting the running replica renew itself would have removed the mark and left the two quorums. To need a call from both peers would stop the server during a change of address. A call to its own address fails behind some NATs.

**Tests.** `log/tests/log/twins.rs`. `a_leaders_report_lapses_when_it_returns_with_an_empty_disk` started a replica at an address that no peer knew, so it now restarts one peer too.

The added messages tipped three tests that rested on their seeds. Over 12 seeds, with the new step switched off, that of inherited memory failed 7 times, since lapsed retries give room, and that of a reader who stops once,
in its first round. The first now judges each round, and the second opens its tail before it times it. The third took a power cut to remove a file.

**Cost.** Up to two more round trips at a start. A trial's first question can still cause one election in an idle log. As before, the old process must be gone before its address is given to a clone of its disk, which begins no new generation.
