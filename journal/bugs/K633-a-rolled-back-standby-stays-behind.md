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

**What remains.** Disks that go back by less than 13 s, or a source that has lost the ticks, as after a handoff to a third server. `status` then fails at both. And a source that lies can have a standby whose disks went back drop a circle that is in use.
Both are **open**, with expected failures in `known/lagging_standbys.rs`. One fix would serve both: the source keeps the standby's signature for each circle that it has erased, and hands those on. That grows for good, and was not built, for lack of time.

**Test.** `feeds::a_standby_whose_disks_went_back_past_a_circles_erasure_catches_up`, seen to fail.
