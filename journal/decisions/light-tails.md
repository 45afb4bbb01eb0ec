# Light tails and light trunks

**Problem.** Every batch of joins woke every tail, and crossed every trunk whole. [A full house](../runs/a-full-house-before-fronts.md) collapsed within five seconds of its rush.

**Design.** A stream has one watermark for each mode, and a tail is due a frame exactly while it is before its own. Tails wait in a map by position, so raising a watermark touches only those that it wakes.
Every batch raises `Full`'s, one with a message, a purge or a change of settings `Messages`', and any batch all three once it is 3.5 s old. [The architecture](../../docs/architecture.md#a-tail) has the rest.

## What each change gains

`scenarios/extra/light-readers.toml`: 1,000 readers of 2 messages a second, beside 1,000 joins a second. One run each, on a shared Xeon, so only bytes are given.

| | A reader's bytes a second, TLS included | A trunk's bytes for a join's answer |
|---|---|---|
| Before | 13,397 | 9,403 |
| Joins held back, and batches cut at their last message | 2,482 | 6,813 |
| The skip that pages have, with a bare id before a message | **1,873** | 2,136, which is the gain of screens that count messages |

The target was 2,400. Frames were not counted in these runs. In `light_tails.rs` a message costs one, and a rush of 4 s two. The lab's clients took 42, 36 and 45 processor-seconds, which follows the machine's load and shows nothing.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What sends a held head | A timer in each tail; one grid for all; the batch's own age | Its age. Timers would bypass the sweep that lets joins go first. By reasoning: neither was built. |
| A joiner's head inside a shared skip | A bridge in its answer; bare ids on the trunk | Ids. See below. |
| Are trunks lazy too? | Hold joins for a second; send them each tick | Each tick. A flush for a hidden circle would otherwise carry the held joins, and start a neighbour's hold earlier. |
| A ring full of joins | Wake light readers early; thin old batches to ids | Thinning. Only over 4 MiB of messages and ids within one hold wakes a tail of heads early. |
| A first full reader at a light home | Replace batches in the ring; the backfill that exists | The backfill. It costs that reader a round trip, and only in a rush. |
| The share of full tails | A fixed quarter of the time; what light tails leave | What is left, and at least an eighth of a round. A fixed share would slow a server that has only full tails. |

**Ids or a bridge.** Only ids were built. These are the hashes for one tick of 50 ms, the subtrees as a mean over 20,000 random positions.

| Joins a second | Ids, for each home | Subtrees, for each home | A bridge, for each join |
|---|---|---|---|
| 1,000 | 1,600 B | 178 B | 136 B |
| 25,000 | 40,000 B | 327 B | 282 B |

For 400 homes ids take 102 Mbit/s at 1,000 joins a second, where slots took about 980 and subtrees would take 12. But a bridge leads to the *next* shared head, which does not exist when the join is answered.
The answer would wait up to a tick, or each join would make a second request. Ids cost a join nothing. They are what breaks first: 2.6 Gbit/s at 25,000 a second.

## What failed

- **A ban in a hidden circle woke its outsider.** A removal releases what its user's tails hold back, and the first version did not ask whether they read that stream. The test of non-interference caught it. That test now compares times to 200 ms, in runs with no handoff or restore.
- **A light tail was to learn of its removal from its grants.** None are sent at a removal, so the feed tells the hub.
- **A tail of heads that is removed gives up the messages that it skipped.** That looked like a bug, and was mended and taken back: both clients' docs promise it, and a cursor cannot say that the removal was delivered and earlier messages were not.

## A delivery: missed

`scenarios/extra/deliveries.toml` has 8,000 readers of 5 messages a second at one home. At `3caadfde`, on 32 quiet EPYC cores, one run: **22 µs a delivery against a target of 8**, and a lag p99 of 145 ms against 100.
On the Xeon the profile was flat, as of cold memory in every layer: the kernel 44%, which alone is over the target, and `Tail::next` 2%. A frame took the lab's clients 42 µs, with shared signature checks. Neither was tuned here.

## `full-house-small.toml`: every gate, and not the budgets

Seed 32. **All three runs are void**, since the generator fell behind. No gate was violated in any.

| | Budget | `3caadfde`, 32 EPYC cores, 19% stolen | With one skip, shared Xeon | With no idle wires, the Xeon busier |
|---|---|---|---|---|
| Generator's lag p99, ms | 100 | 2,657 | 244 | 2,069 |
| Rush's joins: median; p99, ms | | 3,692; 19,864 | 237; 1,667 | 2,287; 11,641 |
| Tail lag p99, ms | 500 | 133 | 308 | 96 |
| Heads' lag p99, ms | 5,000 | 3,801 | 3,641 | 3,795 |
| A reader's bytes a second | 8,000 | 3,058 | 4,435 | 2,266 |
| Reconnect p99, s | 3 | 15 | 7.1 | 10 |
| Handoff, s | 15 | 35 | 16 | 36 |
| Write gap, ms | 500 | 540 | 965 | 849 |
| Processor seconds: authorities; homes; clients | | 241; 414; 466 | 179; 385; 424 | 154; 343; 329 |

The second run kept up with the rush, and took 20 cores at its peak: servers' live threads 8, clients 9.6, logs 1.4. The third got only 11 to 13. So processors bind, and clients are the largest part.
Among them was the lab's own wire for each client, a task and a pipe that added no delay. Without it the threads that time joins take 1.7 cores after the rush, where they took 2.8.
One run of `stampede-chat.toml` at `3caadfde` held its gates and its tail lag (68 ms), and was void: the handoff took 7.6 s and missed the rush. Its calm join p99 was 104 ms against 50.
