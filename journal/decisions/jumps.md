# New positions after an unclean stop

It closes [K6](../bugs/K6-a-source-learns-that-it-handed-off.md), K1320, K721 and K321. The options that lost were weighed by reading.

## The problem

A snapshot of a running server looks like a power cut. With no witness, or within one tick, the server then used positions again. The first attempt declared a loss at each such start, which cost a record of the chain and raised false alarms.

## The design

After an unclean start, the authority commits a `Jump` before a stream's next commit. It passes over 2²⁸ positions, and a random amount below 2²⁹. A jump is no loss, and changes no trust: a member who holds a lost head still stops the group, and the loss that follows tells everyone.

| Where the new positions come from | Verdict |
|---|---|
| Jump the loss number | 13 bits, shared with the chain |
| Take 8 bits from the index | A position still gives its index by a mask. But 255 power cuts use them up, two restores collide once in a few, and a stream ends at 2³² commits. |
| Let a position's top bits say how wide its index is | Also keeps the mask. A large stream gets few bits, and must jump whenever it outgrows its width. |
| Take the offset from the clock | Certain only with right clocks. The clock is mixed into the draw, in case a machine's randomness comes back with its snapshot. |
| Positions of 64 bits | They would no longer be JSON numbers |
| Holes in the tree, so that the index jumps | Every window, block and proof counts densely |
| **A random offset, listed in the settings** | Chosen. Every snapshot proves the list already, and no reader skips a change of the settings. |

| Question | Chosen | Not taken |
|---|---|---|
| How a receipt gives its position | One more verdict, only if it is needed | An offset in `Roots` and `Header`, as first designed. It changes what is hashed for every commit. |
| How a purge names commits | By position, in ranges that span no hole, as after a loss. So its size and its singles need no state. | By index, with the offset as a guard. Servers would hardly change, but each client would need a read before it signs. |
| A slot, or a mark on the next commit | A slot | A mark spares one commit, but puts changes of roots on messages in every stream, and a skip could hide one. |
| Old streams | Any format takes a jump, since the list extends an option that all have | An upgrade first. That commit would itself take a lost position. |
| Which starts | Those of enough voters to have lost a commit, if one did not stop in good order. [The gate finds them](../bugs/K1800-a-replica-that-ran-on-was-behind.md). | Every start of all. It needs no file and covers cold copies, but a nightly restart would use up the 1,024 in three years. |
| How that is known | A clean stop leaves a file, which names the history's branch | A file `running`. An upgrade, a restore and confirmed copies would each have to write it. |
| Which streams are due | Those with no commit later than the start, whose last jump does not end in the start's mark | A field in each stream, which a refill would have to carry |
| A home's cache | It takes the jumps from each answer. A purge beyond one that it lacks drops all that it holds of the stream. | Following the slots. A gap in the batches would still need the fallback. |

A handoff makes all due jumps when it is ordered, since the target knows of none. One that was frozen at the stop aborts. A tenure that begins by a loss, or by a handoff that was arriving at the stop, jumps too: the same disks may have begun it before.

## What went wrong on the way

- **A reader's numbering may be of another history than one of its receipts.** A receipt is checked after the snapshot that brought the numbering. So a lost receipt was placed at the jump's own position, survived the loss, and locked its owner out. Eight tests on simulated time had passed, and the case `limits/03` showed it. A receipt's place now comes from its own statement.
- A numbering used to be complete once it had the chain's loss number. Now it may lack later jumps. So a tail hands on those that it meets, a listing reads the settings unless it has seen their hash, and a refused purge is cut to its survivors with no loss too.
- Tests that collect a range of positions took 4 GB each once it spanned a jump.

## What it costs

One commit in each stream that is written after such a start, and 16 bytes in each of its snapshots for good. Eight bytes for each receipt from then on. None of this was timed.

`last_heads.rs` stays. A jump keeps positions apart, but only that file stops a group while its standby still has the lost commits.

## What stays

- A snapshot of the machines' memory. A copy of a clean stop [now jumps too](../bugs/K6-a-source-learns-that-it-handed-off.md#a-copy-of-a-clean-stop), unless a witness would show it.
- Two reopenings that draw one loss number share the positions of their loss slots, and of any list of missing texts. Those have no receipts.
- A command that only a minority's disk had at the snapshot may commit before the draw, at a position that the lost future gave to another.
- A stream's 1,025th jump is not made. Its group is held instead.
