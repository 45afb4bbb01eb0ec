# K633: a standby whose disks went back stays behind for good

**Closed.** A standby now takes its source's word once after its log's history has got a new name, which `confirm-copies` gives it too. Disks that go back with no sign of it still need the owner.

Found by the part `standbys` in `checks/`, on real processes. It came with the mend of [K470](K470-a-silent-source-can-call-a-circle-erased.md).

A standby confirms a circle's end, and its source erases the circle. All three of the standby's disks then go back to copies from before the circle was emptied, and its operator runs `confirm-copies`.
The standby then refused that erasure, and with it every later cut. Only a restore from a backup had it take its source's word.

The lag shows it, and a rescue loses all since the copies. The standby also keeps the circle's text. The owner ends it by dismissing the standby and naming it again.

## Disks that go back with no sign

**Fixed.** Shown by the tester of the stated limits, a model, on real processes: the case `limits/09`. A rescue lost a message from 90 s before, while `status` passed at both servers.

**Fix.** A standby now commits [ticks](../decisions/signed-ticks.md), and its source keeps them as a witness does. Shown one that its log lacks, the standby knows that it went back, and takes the source's word once. A source cannot forge one.
The server's own groups are held too, as for any rollback.

The suggested design was a signed count of confirmations. It was not built, since it would have been a second kind of tick, with a store of its own.

My first version failed its test. The snapshot was from before the first tick, and a log with none shows no loss. A standby now ticks once before it takes a copy.
By reading, that version would also have let a trial restore of the standby sign ticks, which would have stopped the real server. A held copy signs none until it is fed.

**Cost.** A standby's server commits a tick every 10 s, and calls each source every 3 s.

**Test.** `feeds::a_standby_whose_disks_went_back_past_a_circles_erasure_catches_up`, seen to fail.

## With no ticks, and with a liar

**Fixed.** The ticks missed disks that went back by under 13 s, and a source that had lost them, as after a handoff. And a standby that knew of its rollback dropped any circle that its source named.

It now goes by [a roll that it has signed itself](../decisions/a-standbys-roll.md), and need not know that it went back. A copy that 0.5.0 left has no roll, so after a rollback to one the standby still takes its source's word once.

**Tests.** The two former expected failures, in `returning_standbys`.
