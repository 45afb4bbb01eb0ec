# K146: a trial of a home's backup took the real home's place

**Fixed. Found by** the tester of the operator's procedures, a model.

**How it showed.** An operator rehearsed a restore on a spare machine for 25 s, while the real server ran. Later a group of one of its users was handed on, and the old server retired.
The new authority called the trial's dead addresses, and the member got exit 3.

**Cause.** A group kept one card of each home, that of the latest start. Since a home greets its authorities after a start, a trial's card replaced the real one with no user online.

**Fix.** Take two worlds. In one, a backup is tried beside the real server and switched off. In the other, the server is moved by starting its backup elsewhere, and the old one is switched off afterwards.
Until then they look the same, so any choice of one card is wrong in one of them. A group now keeps both, a handoff carries both, and each is told.

A later card still replaces one with which it shares an address, so moving one replica at a time leaves one card. A home has at most four. Each new one has the others called again,
and the oldest that has not answered makes way. So the real home outlasts any number of trials, one after another. `status` lists dead addresses only if the home has answered at no others.

| Option, weighed on paper | Why not |
|---|---|
| The authority tells a home that it holds a later card, and the home signs another | A home whose member is away never calls. During a move, a replica with the old config would undo the new one. |
| No greeting after a restore | A real restore at new addresses needs it |
| Replace a card only if its addresses are dead | Wrong in the second world |
| Homes greet again every few minutes | Calls to every known authority for good, and too late for a handoff in between |

**Tests**, seen to fail without the fix: `trials_of_a_homes_backup_do_not_take_its_place` and `a_home_that_runs_twice_during_a_handoff_is_told_whichever_goes_on`, in `crates/server/tests/server/telling_homes.rs`.
The tester's script failed before, and passes with and without its control. One case of `only_the_latest_cards_of_the_rosters_homes_are_kept` stated the old rule: its older card now shares an address with the kept one.

**Cost.** Format 3 names a card by its server and serial. Older logs are replayed by the old rule. Addresses that a home has left all at once are called like a dead home's, once in up to 5 minutes for each log.
Until the next handoff, new links have a trial's addresses behind the real ones, and a restart of the whole authority can wait 2 s for them.

**What remains.** An authority of 0.3.0 keeps only the latest card. The manual says to keep a trial off the network, or to restart the real replicas after it.
