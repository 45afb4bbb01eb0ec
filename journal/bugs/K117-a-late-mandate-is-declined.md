# K117: A handoff whose mandate comes late is called declined

**Fixed.** Found by the tester of the handoff's fixes, a model, on real processes. It came with [the mandate](../decisions/the-owners-mandate.md).

## How it showed

The owner needs over 5 s to reach the target, as with slow DNS or a short outage. `handoff` exited 6 and advised asking for a place on the allow-list.

The same happened if a stranger sent an open server large mandates for a group of their own, which pushed the owner's out before the offer came.

## Cause

The client lets the source begin at once, and the target waits only 5 s for the mandate. The source has one outcome for every no of a target.

## Fix

The target's answer to the mandate says what the outcome cannot. If it took the mandate, it admits the group, so the client orders one more attempt, after the target's answer this time.
If it never answered, the outcome is `Stalled`, and if it was full, `NoRoom`.

Against a flood, the client sends the mandate a second time 2.5 s after the answer. The offer is waiting by then, and takes it within one commit.

Not chosen:

- Always to wait for the target first. With a silent target nothing is then under way for 20 s, and a command that is interrupted meanwhile has ordered nothing.
- To have the target answer "try again". A source waits 10 s in all, which only moves the limit.
- To refuse new mandates when the table is full. Sixteen requests would then keep everyone out for 300 s.
- To push out the largest first. A table that is full of slightly smaller ones then loses the owner's to a single request. Shares by owner are no use, since keys are free.

## Tests

In `crates/server/tests/server/mandates.rs`, both seen to fail without the fix:

- `a_mandate_that_is_some_seconds_late_is_not_reported_as_declined`, for 4 to 15 s
- `a_stranger_who_pushes_out_each_mandate_before_its_offer_stops_no_handoff`

On real processes, with the owner cut off from the target for 7 s, the command exited 6 before and exits 0 now. It also does with 12 s and a source of 0.3.0.

## Cost

One more call and commit at the target, in a handoff of over 2.5 s. A target that takes the mandate and declines for another reason gets two offers.
An owner who never reaches the target hears `Stalled` after up to 25 s, where it was 10 s.
