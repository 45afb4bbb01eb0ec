# K65: Time shows how busy hidden circles are

**Outcome: a [stated limit](../../docs/promises.md#stated-limits).** Nothing more was built. A share for each member belongs to K119. The rest is as it was written before that.

**Open. What the bytes of one answer showed is closed, and the rest is argued below.** Found by a model that read the journal and the manual.

## How it shows

On a link of 10 Mbit/s the owner's handoff takes 0.3 s if a circle that they are not in is empty, and 4.4 s if it holds 5 MB (simulated
time). Circles also share a log, disks, cores and the limits that are marked *shared*. [The manual](../../docs/promises.md#the-timing-channel) has the figures on real sockets.

## What one answer shows

| Answer | What it rests on |
|---|---|
| Snapshots, pages, tails, receipts and refusals | Nothing hidden. The tests in `crates/server/tests/server/privacy/` compare them byte for byte between two worlds. |
| A status frame | It has no count. |
| A handoff's outcome by the clocks | It looked at hidden circles' retention. That was K100. |
| `Busy`, `Full`, and a handoff's `NoRoom` or `Stalled` | That something shared has run out. It names no circle. |

## What it would cost to close the rest

Take two worlds that differ only in a hidden circle. It is empty in one, and in the other holds all that the server allows.

- **A handoff.** The target must have every commit before the source erases its own, so in the second world the handoff takes at least that size over the link's rate. To look the same, it must take as long
  in the first. With no cap on a group's size, that is the time for all that the server allows: over two hours for a terabyte at 1 Gbit/s. With a public cap for each group it would be the time for that cap. That could be built, and is not.
  Handing on the visible streams first does not help: the owner sees when the old server may be switched off. And padding would hide little from an owner, who can hand the group to a server of her own and read every circle.
  Timing adds only that she learns the size without one.
- **Room.** In the second world the disk is full, so the next message is refused. To look the same it must be refused in the first world too, or have had room set aside that no circle may use.
  Room set aside for each stream shows how many there are, once no more fit. Set aside for each that could exist, it is 61 million parts for 60,000 members.
  A fixed share for each member, charged to the author, needs only 60,000, and `Full` would then depend on one's own writes alone. That could be built, and is not: it leaves most of the disk unused, and does nothing for timing.
- **Load.** The same holds for cores and links. A fixed share for each possible circle would leave one stream far less than the 2,000 commits a second of the main job.

These arguments show prices, and no impossibility. Only for load is the price the main job.

| Weighed on paper | Why it was not built |
|---|---|
| Rounding a handoff's time up to a power of two | It still gives the size within a factor of two, and prolongs the time in which two servers hold the group. |
| Random delays | An average over many requests removes them. |

## Expected failures

- `a_handoffs_duration_does_not_tell_the_owner_how_busy_a_hidden_circle_is`, in `crates/server/tests/known/hidden_load.rs`

No test shows the shared limits or the timing of joins and tails. `timing_channel` is a measurement, and is not run by default.

The figures have not been measured again. [K119](K119-the-memory-share-counts-hidden-circles.md) shows that `Full` can tell more than the first table says.

## A second reader's verdicts

By the tester of the handoff's third fixes, a model, from reading. No alternative was built. The text above has been corrected.

| Argument | Verdict |
|---|---|
| Room and load | Hold as prices. Shares for each member had been overlooked. |
| A handoff | Holds for a hidden circle of unbounded size. "Two hours for every group however small" was overstated. |

## An attempt to refute the limit

By a model that did not write the argument.
**It stands, and its test is kept.** Rounding a handoff's duration up would only make the signal coarser, and would leave what shared cores show. The manual names it as an exception to *Private*.

## Open again

A handoff's duration and `Busy` from a shared limit are open bugs, and no limits. **No fix has been built, for lack of time.** The first has an expected failure in `crates/server/tests/server/private/weighing.rs`, and the second has no test.

## The argument, for a second reader

Nothing was built. Take two worlds that differ only in what hidden circles hold or are sent, and ask that a member gets the same answers at the same times.

- **Time under load.** Each server has a load at which it delays or refuses. Members can send that much to hidden circles. For one's own request to fare alike in both worlds, it needs capacity that no other member can use, whether or not they are online.
  With 60,000 members that is 1/60,000 of the server each, and any one of 250 circles must take 2,000 commits a second. A share for the group-wide stream alone does not do, since anyone can probe from a circle of their own.
- **`Busy`.** It is the same fact, said early. A queue is finite, so a server that never says `Busy` must leave the request unanswered, which shows as much. A place for each member costs 3.7 GiB for 60,000 messages of 64 KiB, and turns the refusal into a wait.
- **A handoff's duration.** The target cannot serve a circle before its bytes have crossed. So the quiet world must wait as long as the largest that the server allows: 2.2 hours for a terabyte at 1 Gbit/s. That is a price, and no impossibility.
  To serve the visible streams first would put one group under two authorities, where a ban must be atomic over all its streams.

`Busy` now has an expected failure, in `private/weighing.rs`.

## A second reading of that

By the tester of the handoff's fourth fixes, a model, from reading. Nothing was built.

**Time under load, and `Busy`: they hold,** for a server that must give one circle more than a member's equal share. They cover traffic of the same moment only.

**A handoff's duration: a price, as the text says, and overstated.** Only perfect hiding needs the largest wait. To round the wait up to a power of two would at most double it, and show a few bits in place of a weight.
It was not tried, so this part has had no attempt. Since K168 a seal's deadline also keeps, for every later member, the seconds from the promise to the release. Past 1,024 streams those grow with the circles.

**Outcome: a [stated limit](../../docs/promises.md#stated-limits),** by these arguments. Its tests stay as they are, and fail if the limit ever goes.
