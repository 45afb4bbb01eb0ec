# K28: false heads keep a member from the true history (open)

**Found by** the independent check. Both ways are expected failures in `crates/server/tests/known/disputes.rs`. No fix has been tried in code.

**A circle that began after a handoff.** A former authority's false heads of it have no seal to outrank them, and every snapshot of the group fails. Dropping them would let the
present authority erase a circle's past and call it new. What is left to try is to keep the heads and set the circle aside: leave it out of snapshots, tails and spot checks, and
fail only its own reads, in both clients.

**A false removal.** The present authority has signed two pasts, and the member holds a head of each. Preferring the first would let an authority take back all that it showed after a
true removal and return, and the client sees the same bytes in both cases. So no rule in the client alone seems safe. By reading, a handoff frees the member, since the seal then outranks one head.
