# K926: a rescue that failed fires later, even after a dismissal

**Open.** Found by the tester of the fixes for one history, a model. The group's server and one home are down. The standby is cut off during its 5 s wait for that home, and `rescue` exits 8. The server returns and gives receipts, and then the standby's link does.

| Meanwhile the owner | Then | 0.5.0 |
|---|---|---|
| Does nothing | The working server stands down, and all since is lost. `group reopen --server` at it exits 0 and does nothing. | The group stops. |
| Dismisses or replaces the standby | That serves its stale copy, and the working server stops as disputed. `group settle --server` mends it with no loss. | After a dismissal nothing happens, so the fix of K635 caused this. |
| Can still reach the standby | Her client takes up the unwitnessed loss, and can neither write nor dismiss. | It fails too. |

**Cause, by reading.** `reopening.rs` stores the loss on an answer that is up to 5 s old. `comparing.rs` shows and serves it at any later time, and `disputes.rs` ranks an ordered loss above a dismissal. The waiting record is in the directory, so clients are given it.

**A possible fix,** not yet tried. A waiting tenure reads a witness's chain before it shows its own, and needs the owner's repeat if she has signed since or the source serves. Nobody is given an unwitnessed record.
To undo the stored loss would bring back K611, K635 and K729, and K721 in full. The expected failure is in `crates/server/tests/known/late_losses.rs`.
