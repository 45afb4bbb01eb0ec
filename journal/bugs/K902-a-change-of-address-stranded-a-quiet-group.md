# K902: a change of address stranded a quiet group

Found by the tester of the operator's tools, a model. The three replicas moved one at a time, 12 s apart, as the manual says, while nobody used the group. After 340 s a running home and its member still called only the old addresses.
A former server likewise redirected old links to them, even for a busy group.

**Cause.** An authority's card went only with its answers, so only those who called it during the move heard.

**Fix.** Each new leader owes the card once to every home, standby and former server of its log's groups, until that is acknowledged (`debts/addresses.rs`). A change of address restarts every replica, so it always brings a new leader.

| Option | Why not |
|---|---|
| Put the card in each poll of a witness | A group has at most eight witnesses, and any number of homes. |
| Owe every home each chain again | That is a call for each group and home at each change of leader. The card is one call for each home. |

**Cost.** That call, 10 s after each change of leader, on the lane that gives way to joins.

**A wrong guess.** At first a former server was known only by its latest answer, in memory, which a rolling restart seemed to preserve. The tester's second story still failed.
A tenure now stores the addresses of its last four former servers. It has none of those that erased their copies under 0.5.0.

**Test.** `a_home_follows_an_authority_that_moves_while_its_group_is_quiet` in `reachable/moves.rs`, and `an_old_link_leads_to_an_authority_that_has_moved_since_the_handoff` beside it. Both failed first.
