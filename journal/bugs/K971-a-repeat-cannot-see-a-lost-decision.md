# K971: a repeat cannot see a decision that the same loss took

**Open.** It is what is left of K770 and K777, and was written down by their engineer, a model.

Two kinds of write are repeated unasked: a library's outbox items, and removals. If the loss also took a later decision that this device never saw, the repeat undoes it.

- A bot's message was purged. Its outbox posts it again. A lost retraction follows the message when its device next writes, but a lost purge names only positions, and does not.
- A member was kicked and came back, or another device lifted a ban. The removal is repeated. An unban that is then repeated stands again.

**Cause.** Nothing that survives records the later decision. The client's state and the stream are the same whether or not it was made, so no rule can both always repeat and never undo.

**Options.** `asksBeforeRepeating` fails each lost message instead, for the user to retry, and the page sets it. As the libraries' default it would end the promise that an outbox repeats its own items, on which the guide's bots, the simulation and the check from outside rest.
Leaving kicks out of the removals would let a kicked member read what is sent next, which is K760. A moderator's client could keep the author hashes of what it purges, and purge a repeat again. That would shorten the exposure but not prevent it, and was not built.

**Tests.** `crates/server/tests/known/lost_decisions.rs`, as expected failures.
