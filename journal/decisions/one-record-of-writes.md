# One record of a user's writes

## The problem

Release 0.5.0 kept a user's writes twice: the outbox had its items, and a list of the last 256 commits served declared losses and unread counts.
A write went again in three ways: by the outbox's courier, by `repeat`, or from the back of the queue after a refusal. Only the courier stored a signing before it left.
Testers showed 25 cases that come down to this: K760, K768 to K770, K773 to K788, K792 and K796. Each has its file in [bugs](../bugs/).

## The design

- **One list.** Each write, plain or the outbox's, is one item from before it first leaves. It keeps its salt, so its author hash names it for life. It has every place that it has had, and is lost only if all are.
- **One courier,** with three scopes: the outbox, the lost removals, or one write that the user repeats. It searches, signs, stores with a merge, and only then sends.
- **The record learns from every commit that it is shown,** by a receipt, a session or a search. A purge drops the text. A later decision on the same subject makes an item moot for good.
- **A plain write is corrected in its place.** One that takes a turn, and a purge, hold the queue until they are settled. One that names an ended epoch is signed anew where it stands.
- The rules are pure functions in `record/rules` and `record/decisions` of both clients, under `vectors/outbox.json`.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Send plain writes by the outbox too? | One path for all | No. A plain write that has failed must not land hours later. They share the record and the repeats. |
| How does a write wait for a ban whose loss the client has not heard of? | A snapshot before each write; name the epoch | The epoch. It costs no round trip, and leaves no race. Only a user who has removals pays its four bytes. |
| Is a commit after the loss a later decision, or another device's repeat of an earlier one? | Take all as later; put the head's position in the salt; put the time there | The time. With the first, whoever repeats first wins, so an old topic beats a newer one. With the second, a bot that reads nothing has a stale head, and its new decision passes for an old one. A random salt reads as later, which errs towards not repeating. |
| What does a write store before it leaves? | All of the state; only the record | In Rust all but the cursors, which count an event that is still being handled. TypeScript's already leave that one out. A store that fails stops a repeat, but no first sending. |
| Does the outbox repeat a lost message unasked? | Always; never; if a tail was open | The page never does, and a library does unless `asksBeforeRepeating` is set. An open tail proves nothing, since the purge may be the last commit before the crash. See [K971](../bugs/K971-a-repeat-cannot-see-a-lost-decision.md). |
| How is an unanswered leave kept from landing after a join? | `SetName`; send the leave first; wait | `SetHome`, which neither slow mode nor a closed group refuses. In a circle only the leave itself ends the turn. |

## What failed on the way

The seeded tests found four mistakes that the single stories had not.

- `retract` mapped a position to the message's repeat by what the client knew. A client that had not heard of a second loss turned a live position into a lost one. It now reads first.
- A retraction named a repeat, and a later backup brought the first commit back. The retraction was then "needless". It now follows the message to whichever place survives.
- A repeat landed with no receipt, and was retracted at a position that the record did not know. After the next loss it was posted again. A retraction now finds its text by the salt. I first blamed a stale mark, which was a fault but not this one.
- One process failed lost items while the user was out, and sent a later one. The other had missed that, and its signing outranked the failure, so they landed out of order. A failure now counts as a signing.

For that last one I twice blamed a backup from another line of restores, which can be later than a commit that it lacks. Neither change mended the seed. Both stay, since by the code the hole is real, but no test fails without them:
a snapshot is asked before a copy's time is believed, and an item fails unsent while earlier ones of its stream are out of sight.

The test of two restores found that a needless retraction was listed again after each loss. My first guess at the cause, that taking it up again cleared the mark, was only half of it: signing cleared it too.

The model was wrong twice. It expected an item that a kick had failed, and that was retried, to keep its order, and it did not expect such an item to fail as unknown.

## Checks

All 25 cases pass, with and without their triggers. The check from outside passed `losses`, `rescues`, `apps`, `restored-apps` and `rescued-apps` on seed 1, on a debug build.
States that 0.5.0 saved with waiting items were opened against that release's data: each library restored its ban, and then landed both items once.

## What it costs

None of this was timed. A group with a store syncs it once more for each request of plain writes. A purge or a change of name delays the writes behind it by its round trips.
The state holds up to 256 KiB each of messages, removals, other commits and unanswered writes, where it held 64 KiB. A first repeat reads its stream from the loss to the head.
