# K633: a standby whose disks went back stays behind for good

**Closed.** A standby now takes its source's word once after its log's history has got a new name, which `confirm-copies` gives it too. Disks that go back with no sign of it still need the owner.

Found by the part `standbys` in `checks/`, on real processes. It came with the mend of [K470](K470-a-silent-source-can-call-a-circle-erased.md).

A standby confirms a circle's end, and its source erases the circle. All three of the standby's disks then go back to copies from before the circle was emptied, and its operator runs `confirm-copies`.
The standby then refused that erasure, and with it every later cut. Only a restore from a backup had it take its source's word.

The lag shows it, and a rescue loses all since the copies. The standby also keeps the circle's text. The owner ends it by dismissing the standby and naming it again.
