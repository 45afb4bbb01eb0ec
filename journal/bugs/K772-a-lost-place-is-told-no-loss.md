# K772: a reader whose place is lost is not told which commits are

**Closed** by [telling of losses](../decisions/after-a-loss-tell.md). `Lost` says that it is not certain in a stream that the user is out of, as `lost()` did. The test is in `whole/told_losses.rs`. What follows is the state before that.

**Fixed.** Found by the testers of the record, the clients and the fronts, all models: the cases `ledger/02`, `devices/02` and `fronts/05`.

A member entered a circle after the backup, and was shown messages. After the restore they got `Lost 0..0` and a removal, and kept the lost messages for good.

**Cause.** Holes were told once, for the streams of the first snapshot after a loss. The same mistake left four more readers untold:

- one who never comes back, since only a member is given a stream's numbering;
- one whose join to the group was lost, and whose `resume` was refused before any event;
- one whose circle was lost whole and made again, which has no hole;
- one who changed branch in a call that had no session, so that the saved cursor was set back already.

**Fix.** Holes are told whenever the user enters a stream. For the rest each stream has a [trail](../decisions/trails.md), which says what is still to be told until the application has confirmed the event.
A user who is out of the group first gets one session with no streams. `tail --resume` prints it, and then fails as before.

**Costs.** In a stream that the user is out of, the range can start early. The cursor goes back to its start, so survivors come again if the user may read them once more.
What 0.5.0 delivered has no dates, and is told only if the user returns.

**Tests.** `whole/lost_stays.rs`, `lost-stays.test.ts`, `cli/lost_places.rs`, the weak reopening in `saved/losses.rs`, and `vectors/trails.json`.

## Open: survivors are named in a stream that the user is out of

It takes a departure after the copy's `copied` time, even if nothing was lost. No option was built.

| Option | Why not |
|---|---|
| The authority says whether it has a commit that a former member names by id | They could poll it, and learn when the circle is erased, which breaks *Private*. An erased circle would also read as lost. |
| Send the own entry again, for its first receipt | It works for two minutes, and only for the user's own commits. |
| A `copied` to the second | It would shrink the span, but the time of a copy's last commit may be a hidden circle's. |

The expected failure is in `known/lost_decisions.rs`. An outbox [no longer calls such an item lost](K1257-an-outbox-calls-a-saved-message-lost.md).

A second reader, a model, could not refute it. That the user is still out does not prove that their departure survived, since a lost kick is repeated unasked.
The table lacks one option, which would narrow the span and show nothing hidden: if the copy is one state of the whole group, any surviving commit that the user can read proves that all before its time survived. It was not built.
