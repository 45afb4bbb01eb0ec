# K26: a home answered `Busy` for a write that was saved

**Found by** two testers, both models: the one who checked a record of requests (`record/5`), and the one of bad and greedy callers (`stress/15`).

**How it showed.** An authority's replica committed a write, and its answer was lost. The home sent the write to the next replica, which was at a
limit, and passed its `Busy` on. That promises that nothing was done, so a client may sign the text anew and post it twice.

**Cause.** `Busy` is true of one send, and the home said it of all of them.

**Fix.** A home turns `Busy` into `Unavailable` once an earlier send may have arrived: at another replica, through a sibling, or at a tenure that has
ended since. Pages and listings that are sent again keep their `Busy`, since they do nothing.

Two more were found by reading, and have no test of their own. An open whose command is applied twice finds its own join as an earlier one, and
could then be `Busy` for its snapshot's size. An `Endorse` could be `Busy` after its chain was filed.

**Cost.** After a failover or a handoff under overload, such a client tries its next way at once, where it would have waited as told.

**Tests**, each seen to fail without the fix: the two on `Busy` in `crates/server/tests/server/sent_again.rs`. Both scripts pass, and so do their controls.
