# K971: a repeat cannot see a decision that the same loss took

**Closed** by [telling of losses](../decisions/after-a-loss-tell.md). No kick is repeated unasked, and a message with no receipt waits for a choice. The tests are in `saved/lost_erasures.rs` and `repeats.test.ts`. What follows is the state before that.

**Fixed for messages, and open for removals.** It is what is left of K770 and K777, and was written down by their engineer, a model.

Two kinds of write are repeated unasked: a library's outbox items, and removals. If the loss also took a later decision that this device never saw, the repeat undoes it.

- A bot's message was purged. Its outbox posts it again. A lost retraction follows the message when its device next writes, but a lost purge names only positions, and does not.
- A member was kicked and came back, or another device lifted a ban. The removal is repeated. An unban that is then repeated stands again.

**Cause.** Nothing that survives records the later decision. The client's state and the stream are the same whether or not it was made, so no rule can both always repeat and never undo.

**Options.** `asksBeforeRepeating` fails each lost message instead, for the user to retry, and the page sets it. As the libraries' default it would end the promise that an outbox repeats its own items, on which the guide's bots, the simulation and the check from outside rest.
Leaving kicks out of the removals would let a kicked member read what is sent next, which is K760. A moderator's client could keep the author hashes of what it purges, and purge a repeat again. That would shorten the exposure but not prevent it, and was not built.

## The fix for messages

`asksBeforeRepeating` is on by default. Alone that would silently drop the messages of every program for 0.5.0, so two things go with it:

- `lost()` lists the outbox's messages. The manual of 0.5.0 has a program repeat or dismiss each entry of that list, so it makes the choice with no change.
- Adding an id again sends its lost message, since the application then says it anew. Otherwise a bot would never answer a repeated command, and one that awaits a greeting at each start would fail for good. Such a greeting comes back although it was purged.

A program whose texts may come back turns the option off. The simulation, the check from outside and the tests of the order across a loss do so, and their rules are unchanged. The seeded tests play both.

**Cost.** A message that waits, or is added later, lands ahead of a lost one that has yet to be chosen.

## What stays

- A message that got no receipt is sent again after a loss, although it may have landed and been purged. It cannot be told from one that was typed while the server was down.
- A repeated kick undoes a lost return. Asking first would let every kicked member read on meanwhile.

**Tests.** `an_outbox_lists_a_lost_message_…` and its twin in `repeats.test.ts`, both seen to fail. The kick is an expected failure in `crates/server/tests/known/lost_decisions.rs`.

## Why both stay

For the kick, take two stories: she is kicked and comes back unseen, or she is kicked and stays out. The loss takes all of either. The server and the moderator's state are then the same, and K760 demands the repeat in the second.
Only her own client knows better. It now [offers her join again](K1250-repeats-give-access-back.md) once the kick is back, even if she had tried it before, so her `lost --repeat` ends where the lost history did.

For the message, the stories are that it landed and was purged, or that it never arrived. Failing it for the user to decide was weighed. Every message that was on its way at a power cut would then wait for a choice, and one that has no place cannot be listed by `lost()`, so programs would drop it unsaid.
It now has an expected failure beside the kick's.

A second reader, a model, could not refute the argument for the kick: the returned member alone holds proof, and may be offline when the repeat is due.
The one for the message shows a price, and not that no fix exists. A signing is stored before it leaves, so an item that was signed before the loss can be told from one that was not, and could fail as `Unknown`, as K1257's do.

That was weighed again, by reading, and not built. The first message that is added while the server is dead is signed and stored too, so it would fail in every ordinary rescue.
A program would not hear of it: the manual has it go through `lost()` at a `Lost` event, which a session need not yield if it was shown nothing lost. A fix needs a new event, and entries of `lost()` with no position.
