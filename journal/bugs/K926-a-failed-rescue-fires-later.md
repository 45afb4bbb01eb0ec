# K926: a rescue that failed fires later, even after a dismissal

**Fixed.** Found by the tester of the fixes for one history, a model. The group's server and one home are down. The standby is cut off during its 5 s wait for that home, and `rescue` exits 8. The server returns and gives receipts, and then the standby's link does.

| Meanwhile the owner | Then | 0.5.0 |
|---|---|---|
| Does nothing | The working server stands down, and all since is lost. `group reopen --server` at it exits 0 and does nothing. | The group stops. |
| Dismisses or replaces the standby | That serves its stale copy, and the working server stops as disputed. `group settle --server` mends it with no loss. | After a dismissal nothing happens, so the fix of K635 caused this. |
| Can still reach the standby | Her client takes up the unwitnessed loss, and can neither write nor dismiss. | It fails too. |

**Cause, by reading.** `reopening.rs` stores the loss on an answer that is up to 5 s old. `comparing.rs` shows and serves it at any later time, and `disputes.rs` ranks an ordered loss above a dismissal. The waiting record is in the directory, so clients are given it.

**Fix.** [A stored loss lies beside the copy](../decisions/a-loss-waits-beside-its-copy.md), which is still fed. No directory has the record until a witness does. Unasked, it is shown only while every witness answers, and none has heard from the old server since.

**What stays.** A witness may file the record and die before it says so. When it returns the rescue takes effect, but from the copy as it is then. If the standby has been dismissed and has erased that, the group stops until its owner settles.

**Tests.** `saved/failed_rescues.rs`. Three of its five were seen to fail first. The tester's script passes in all four stories, with and without its control.

## The remainder is open

The record is a valid chain, and whoever holds it shows it. The standby cannot tell a witness that never got it from one that filed it and died, and no further round of messages changes that. Only a later record of the owner's can beat it.

| Option, none of them built | What stands against it |
|---|---|
| Let the record lapse | Clocks would decide authority, and a rescue that did begin would lapse too. |
| Have the standby withdraw it | It could then undo a rescue that has given receipts. |
| Let a dismissal outrank it | Both follow one record, so nothing says which is later. A dismissal on a cut-off device would undo a true rescue. |
| Have the witness file only a promise to stop vouching, and give it the record once the standby has committed | Sound, but the witness is then in doubt, and mute for the group, for as long as the standby is away. A dead standby could stop a group whose witness answers. |

The expected failure is in `known/strays.rs`.

## A second reading

By the third tester of stores and rescues, a model. Nothing was built.

**The core holds:** the standby cannot learn what a dead witness filed. **The third row is too strong.** A dismissal that cites the hash of the rescue's order is provably later than that, and a cut-off device cannot cite it. Settlements already leave orders in this way.
So the device that gave the order could spare its owner the stop and the settlement. That would undo a rescue that had begun unknown to her, and does nothing if she stays idle.

## Closed

The last option was built, as part of [two of three](../decisions/two-of-three.md). The witness gets only a promise to make, and the record is signed once the standby commits. The price named above stands: a standby that dies in the middle of a rescue stops the group until it returns, or the owner overrides.
`a_rescue_that_failed_stays_undone_when_a_witness_returns_with_its_word` in `saved/failed_rescues.rs` replaces the expected failure.
