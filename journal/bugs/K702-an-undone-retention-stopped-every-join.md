# K702: a retention that was set and taken off stopped every join

Found by the tester of what a member sees, a model (the case `fronts/01`). Both clients said that an honest server lied.

**Cause.** A page of messages skips changes of the settings that undo each other. A purge between them comes apart, as the reason for a withheld slot, and is put among the page's commits.
Hindsight then held it to the settings around the skip (`Entry`), or took its root for the one before a later `Set(History)` (`Membership`).

| Option | Outcome |
|---|---|
| The authority sends the `Set`s around each such purge | Not built. It would have to search blocks that it now passes unread. |
| Hindsight leaves out every skipped purge, as the tester suggested | Not built. It would miss an expiry in a stream that never had a retention. |
| It leaves out one whose settings root is not its skip's | Chosen, in both clients |

**Cost.** Such an expiry is held only to its warrant, as one beyond the page is.

**Tests.** Two in `replayed/retention.rs`, one for each failure, and three vectors named `skip: over ...`. The TypeScript client failed both honest ones without the fix.
One of those first passed without it, because its last `Set` really changed the policy. The simulation's `Replays` failed in 6 of 6 seeds.
