# K903: a standby that changed its addresses was no longer fed

Found by the tester of the operator's tools, a model. The standby moved its replicas by the manual. `status` passed at both servers, and a rescue had 0 of 10 messages that were saved 45 s before.

**Cause.** The feed used the addresses of the owner's appointment for good.

**Fix.** The standby owes its card to its sources, as in [K902](K902-a-change-of-address-stranded-a-quiet-group.md). The source commits it as a new notice of the standby, so links, polls and later authorities have it too.
It takes only a card that shares an address with the last. Otherwise a trial of the standby's backup on another machine would take the feed. After a move of all three at once, the owner names the standby again, and `status` fails until then.

**Cost.** A commit for each step of a move, at most 16 an hour.

**Test.** `a_standby_that_moves_is_still_fed` in `reachable/moves.rs`, which failed first.
