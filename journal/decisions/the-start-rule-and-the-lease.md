# The start rule and the lease

## The problem

A server on reverted disks sees what a power cut shows. One that is cut off sees what dead homes show. Both served, and gave receipts for positions that had another commit:
K6, K61, K341, K722 and K723. Two bounds limit the cure. A plain reboot needs no operator if a group has no witness, or if only some are dead. A dead standby stops no group that hears from a witness.

## The rules

1. After all replicas have stopped, a group for which no witness vouches listens for 5 s before it commits, answers, says `Stopped` or is reopened. A successor polls its last four former servers every 3 s, and shows its chain to one that lacks it.
2. If a home elsewhere has filed the group's chain, the group then waits until a witness answers. That of any group will do, since ticks cover the whole server.
3. If it also has a standby, it is served only within 10 s of asking for a vouch that the standby or a witness gave. That needs a witness other than the standby.
4. `server confirm-silence` lifts the last two, and so does any new record of the chain, such as the standby's dismissal.

| Question | Chosen | Not taken, by reasoning |
|---|---|---|
| Where the operator's word is stored | The homes become untold. One that files the chain again is a witness again. | A list of servers that are never waited for: new state, and a home that returns would protect nothing. |
| Who skips the 5 s | A group with a vouch, a server with no groups, and a replica whose fellows have both listened | A group that was never handed off: the reverted disks say just that. |
| What renews the lease | A vouch for the chain. A witness that answers without one is asked for its chain before each request. | Any answer, which I built first: see below. |
| A replica whose poller is cut off | It asks for itself when a request finds the lease over, at most once in 5 s | All three poll: thrice the connections |

My first version also kept out a home's new card, so a server whose only witness had moved during the stop waited for good. An older test caught that.
About twenty tests had an honest server on old disks play a liar. It now has to ignore its successor's polls, and give up its witnesses.

## What a second reader broke

A tester, a model, ran the first version on real processes.

| It showed | Cause | Now |
|---|---|---|
| When the link returned after a rescue, 6 of 10 writes got receipts and were lost | The rescuer's own answer renewed the lease | Only a vouch for the chain does |
| Reverted disks forked while their witness was down | A new home of another group, which had no tick, ended the wait | Only those count that were witnesses at the start |
| 17 of 30 groups that had been handed off forked, at 150 ms | Chains were shown one by one | 64 at once, and the first holds every group |
| `confirm-silence` did nothing | It went by the memory of a replica that was not waiting | It gives up all silent witnesses |
| `standby dismiss` failed once the lease was over | It took a snapshot first | It takes none |
| The first server to upgrade stops groups whose homes are all on 0.5.0 | They cannot talk to it | Their refusal counts as an answer |

## What stays open, and why

Each claim is put so that one counterexample refutes it. A second reader, a model, [refuted parts of A and C](../runs/the-start-rule-read-again.md).

**A. With no witness and no successor that calls, a snapshot of a cleanly stopped server forks (K6).** Take two runs. In one the server stops and starts. In the other it stops, is copied, starts, confirms a commit at position p, and goes back to the copy.
At the last start its disks and all that it hears are the same in both, but for the clock, and the first run may have been off for as long. The first bound says that it serves in the first run, so it does in the second. It then uses p again, unless it leaves its positions at *every* start.
That is possible, but each time takes a record of the chain, which is finite. So this is a price, and no proof that nothing can be done. A member who holds p can tell it, but another may write first.

**B. The same for a snapshot of a running server** can be closed: leave the positions only after an unclean stop. That was [built, and is not in the product](../bugs/K6-a-source-learns-that-it-handed-off.md#new-positions-after-an-unclean-stop). Nor does a client send its head with its first write.

**C. A witness that answers may have missed the lost commits.** It has a tick of up to 13 s before, or an older one if it was down. To wait for all witnesses breaks the first bound. A standby [also shows its last cut](../bugs/K1320-a-standby-vouched-for-a-short-rollback.md).

**D. Closed:** [a rescue waits for the lease to end](../bugs/K723-a-cut-off-authority-confirms-after-a-rescue.md).

**E. A cut-off server with no witness, or with one on its own side, goes on after a rescue.** It sees just what it would if the standby and the other witnesses were dead. With a witness, the second bound says that it must then serve. With none, to stop would let a dead standby stop the group.

**F. Between a new record, or a home's new card, and the next filing by that home, it is not waited for.** That is about a round trip, but for as long as a cut lasts.

## Cost

None was timed. By the rules: 5 s after a stop of all replicas, for groups with no live witness. One command if all witnesses are dead at a start, or beside a dead standby. A call every 3 s to each of four former servers for good, even if they are gone.
A server that is begun anew under a key whose ticks a witness has is held once. After a rollback to before the first tick, the loss is dated 1970, since the log has no better time.
