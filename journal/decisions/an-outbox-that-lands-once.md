# An outbox that lands each item once

**Problem.** A retry is safe only until an entry's deadline, two minutes on. A model that wrote a tournament bot from the docs spent 30 of its 119 lines on a durable outbox, and 14 on storage. The page had a third outbox, in memory.

**Design.** An item keeps one salt through all its signings. A commit's header has `H(author, H(salt))`, also once it is withheld, so one hash finds any signing. Each signing is stored before it leaves, in one atomic step
with a merge. A new one is made only after a signed time past the last one's deadline, and a search that found nothing. No server changed. [The protocol](../../docs/spec/protocol.md#an-outbox) has the rules.

| Question | Options | Chosen, and why |
|---|---|---|
| Who remembers ids? | The authority, as Matrix's transaction ids; the client | The client. An index with no deadline would grow for good, and cross every handoff. |
| Two processes | Deadlines on a fixed grid, so that both sign the same bytes; an atomic update | The update. The grid needs no lock, but the place where a search starts must be stored first anyway, and each send would then wait for a search. Only reasoned. |
| When is the first signing? | At `add`; when it can leave | When it can leave. Otherwise a message that was written offline would search an hour of history for an entry that never left. |
| Order | One at a time; all at once | Those with one deadline, in one request. With two deadlines, a later item could land after an earlier one had expired. |
| What a loss takes | Keep every entry in the outbox; use the 256 own commits that the state has | Those. They already forget purged text. An older item is reported as `Lost`. |

## Wrong guesses

- **A session's event as the unit of progress.** One event has up to 2,048 commits. Their answers would push each other out of the 1,024 ids, and a crash then double them. `texts` confirms each message by itself.
- **TypeScript counted an event as delivered once it was yielded.** The outbox saves while its caller is still handling one, so a crash would have lost the rest. Its saves now leave that event out. `save()` still includes it.
- **A restored outbox started by itself.** The libraries copy groups, for a new key or an inbox, and a copy has no store. One is now dormant until it is used.
- **Rust sent a batch through the queue of writes.** That splits it into requests, and a later one can land after an earlier one has timed out.

All four were found by reading, before a test met them. The page's tests found a fifth: a retry within a second of a refusal signed the same bytes, and met the refusal that the authority had kept.

## The order of writes

Rust kept the order of each stream, and TypeScript that of the group. Both now keep the group's, since the other way would weaken a promise: a leave of the group could overtake a farewell in a circle.
The price is that a write which is slow to sign, or a stream that is busy, holds up the user's writes to the others.
