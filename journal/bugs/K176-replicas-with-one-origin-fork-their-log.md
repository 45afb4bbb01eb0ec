# K176: replicas that draw the same origin fork their log

**Fixed.** Found by a model that traced why the attempt at [K67](K67-two-faults-lose-commits-silently.md) stalled a handoff in the test of privacy. Release 0.3.0 has the same code,
but a real server needs two equal draws of 64 bits. Only tests met it.

**How it showed.** With replicas that compare their states after each entry, one of the target's stopped, since it differed from both others. The source then found that the target could not answer.

**Cause.** A batch is named by its origin, which a replica draws at its start, and a sequence number. The test of privacy makes every draw the same, so all three had one origin.
When two had batches of one number under way, a follower put its own commands in place of those that the leader had left out, and callers got another batch's outcomes.
So the comparison was right: the replicas did differ.

**Fix.** The origin's last two bits are the replica's number.

| Option or guess | Result |
|---|---|
| The copy stalls on a target with one lagging replica | Wrong. In the simulated world, 250 circles took 0.4 s, and at most 0.6, 3.3 and 5.4 s with any one disk slowed by 20, 200 and 2,000 ms. |
| It takes many circles | Wrong. In the run that was traced, the group with none met it. |
| Give each replica its own dice in the test | Not built. Salts must be the same whichever replica draws them. |

**Test.** `crates/log/tests/log/origins.rs`. Without the fix all three replicas differ, and each lacks an acknowledged command.

**Cost.** Two runs of one replica are told apart by 62 bits in place of 64. No format changes.
