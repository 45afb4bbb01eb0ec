# Fan-out, and what a delivery costs

## A cap was the lag

`fanout.toml` held every gate with a tail lag p99 of 698 ms, and the two largest homes' machines were nearly full. So the guess was
processor time. `extra/one-home.toml` plays the largest home's share alone: 12,300 tails, on four pinned cores. It gave 701 ms with the
home using 1.7 cores. The fan-out woke 250 tails for each core in a tick, so a round of 12,300 took 615 ms whatever a wake cost.

The cap was there because tails that are woken together stand in the scheduler's queue, ahead of joins and writes. It only bounded that
queue, at 1,000 tails. The profile showed two more faults:

- There were 38,000 writes a second for 20,000 wakes. A tail's status timer was moved on only when it fired, so it woke each tail once
  a second, out of turn, and the tail then sent what it had.
- A feed told its 12,300 listeners of a batch with its ring locked. Every reader of the ring waited, and the thread under it.

Now `tail/sweep.rs` wakes 16 tails for each core, and yields. Tokio resumes a task that yields once its thread has run dry and has polled
the sockets, or after 61 other tasks. So a request finds about one round ahead of it, and the rate of wakes is what the machine has time for.
The sweep rests a third as long as it works, for the other threads and the kernel's sending.

| 12,300 tails, home on four cores | Machine | Tail lag p99, ms | Join p99 | Commit p99 | Home's cores |
|---|---|---|---|---|---|
| The cap (`0a8178e`) | Zen 5, busy | 701 | 766 | 599 | 1.7 |
| The sweep, resting half as long as it works | Zen 5, in a calm minute | 279 | 25 | 20 | 2.7 |
| The sweep, with no rest | Zen 5, busy | 489 | 166 | 116 | 2.1 |
| **The sweep, resting a third** (`c0d00b0`) | Zen 3, quiet, three runs of 11 s | 175, 180, 181 | 28, 29, 30 | 20, 23, 21 | 3.0 |

The busy rows were spoiled by other work: only the first one's lag means anything, since arithmetic gives the same. So the length of the rest
was chosen and not measured. The sweep is timed by the clock, so a home that is short of its cores serves tails more slowly: the kept design gave
lags of 0.6 to 2.2 s on the busy machine. A round that was held up then also earned a long rest, which `631e969` has since bounded.

**Not run: `fanout.toml` itself.** Its home's machine also spent its cores on a tunnel in user space, which resent up to 5.8%, and one of the
lab's datagrams took 5.4 s. The sweep sends the same commits in over three times as many packets. Whether that tunnel carries them is not known.

## A wake

4,000 tails and 500 commits a second at a home of two cores, on a quiet Zen 5 machine of eight. Three runs each, in turn, without LTO.
The time is all of the home's, over its writes. Smaller writes account for some of the fall.

| | Writes a second | µs for each | Tail lag p99, ms | Commit p99, ms |
|---|---|---|---|---|
| `0a8178e` | 16,100 to 16,200 | 54, 54, 57 | 409, 439, 441 | 44, 45, 57 |
| **The sweep, and four boxes fewer around a tail** (`107dea7`) | 41,800 to 43,900 | 35, 35, 33 | 160, 169, 169 | 139, 162, 150 |
| And threads that each keep their connections (`056b885`) | 54,000 to 54,900 | 30, 28, 32 | 121, 121, 131 | 311, 236, 270 |

The lab's threads took 3.2, 4.8 and 5.1 of the six cores that they shared with the authority, and commits slowed as those filled. With cores to
spare for clients they did not: see the first table. Threads of their own lose the sweep's pace, because they are not the scheduler that it yields to.
They also made a join dearer (below), so they were taken out. Huge pages gave 35 µs against 44 in one run side by side, with 26% more memory, and were left off.

On Zen 3, a lag of 180 ms means at least 68,000 wakes a second on 3.0 cores: at most 44 µs each, of about 3 kB. The 133 µs of `c44e03b` was of the rush,
where a wake carries ten times the bytes, and was not measured again there.

What is left is flat. The kernel has 41%, which on loopback includes the receiving side and waking the reader. Telling listeners is 4%, and no other
function reaches 2%. Frames were already encoded once for all readers, and gathered into one write.

## Memory for a tail

An allocator that counted live blocks by size found 52.6 kB in 73 blocks for each tail, not all of it resident.

| Bytes | Whose |
|---|---|
| 16,384 + 8,192 + 4,096 | `h2`: its buffers for writing, reading and headers. No setting changes them. |
| 4,096 | rustls's buffer for reading |
| 19,800 | About 70 blocks, none over 1,320 bytes: both libraries' state, tasks, and the tail's own |

| The home of 12,300 tails | Resident, MiB | KiB a tail, over about 75 MiB with none |
|---|---|---|
| Before | 587 to 599 | 43 |
| **No emptied map or finished future kept, and fewer boxes** | 554 to 567 | 40 |
| And a copy of `h2` 0.4.21 whose three buffers start at 512 bytes or none | 358 | 24 |

So the target of 24 KiB is missed by `h2`'s buffers. The change to it is three lines: `DEFAULT_BUFFER_CAPACITY`, the buffer in `hpack::Decoder::new`, and the
read buffer in `Codec::with_max_recv_frame_size`. It was not kept. A fork of the code that faces strangers would have to follow every security
release, and a patch does not reach those who depend on the crates. It belongs in `h2`.

## A delivered commit

`cargo bench -p guildhall-protocol`: from a frame's bytes to verified commits, in frames of 125, without authors' signatures. Zen 5, the quickest of 1,500 rounds.

| µs a commit | Joins | Messages | Joins, no LTO | Messages, no LTO |
|---|---|---|---|---|
| Before | 1.74 | 1.31 | 3.09 | 2.20 |
| A decoder that reads numbers whole (`1ce57bd`) | 1.55 | 1.22 | 2.24 | 1.67 |
| And entries hashed from their bytes, headers and roots without an encoder (`0e2e896`) | 1.49 | 1.21 | 1.90 | 1.43 |

The `bcs` crate reads each id byte by byte, and makes and drops an error for each. `protocol/decoder.rs` reads the same format for serde, so types still have
one parser, and servers gain too. A view of a slot's bytes with no decoding was not built: the library hands out entries, and a session looks at each.
Two allocations a commit remain.

Of the 1.49 µs, 0.24 is the frame's signature, and most of the rest is SHA-256 over the 21 blocks that the format asks for. The wrong guess was that this
is what a delivery costs. In the rush SHA-256 was 14% of the tails' threads (without LTO), signatures about as much, copies 7%, the allocator 6%, and the lab's own
search and comparisons 7%. All told a delivery there still takes about 3.7 µs of Zen 3, where `c44e03b` beside it takes about 4.6. Both divide three seconds'
processor time by a rate over ten, so they are rough. **The target of 2.5 is missed.**

## A join, at the home and in the client

800 joins a second through one home of two cores, with no held tails, on the machine of eight. At this rate waking and parking threads is an eighth of the time, so
the figures are above those of a full machine.

| µs a join | The home | The lab's process |
|---|---|---|
| `0a8178e` | 1,440, 1,440, 1,460 | 2,910, 2,880, 3,040 |
| **The two changes above, the two below, and the allocator's plain entry** | 1,240, 1,260, 1,360 | 2,720, 2,860, 2,760 |
| And threads that each keep their connections | 1,470, 1,360, 1,400 | |

- The home weighed and hashed each stream's settings and seal for every answer, also those that it had just filled in. Keeping screens was 5% of its profile.
- Each request allocated a queue of 32 whole frames (20 kB), and a future of 20 kB that was moved several times. Copies and the allocator were 15%.

Those two were not timed apart. Threads that keep their connections had been thought worth 17 to 22%, from a run with one worker in place of four. But a join crosses to
the trunk's connection and back, and each crossing became a system call: 8.5 writes a join, not 4.2.

The home's profile: the kernel 24%, cryptography 12%, the allocator 10%, tokio 7%, `h2` 6%, copies 5%, encoding 5%. The client's: checking the snapshot 17%, TLS 10%,
the chain and card 9%, waking and parking 12%, signing 4%, in 945 allocations. In `ceiling.toml` at 7,000 a second on Zen 3, clients take 14.5 cores where
`c44e03b`'s take 15.0, and homes 8.2 where they took 5.4. Homes now fill in answers and link every batch of the streams that they name. That run is overloaded, and the
difference was not split up. **The limits of 310 and 1,050 µs are far off.**

## Why `stampede.toml` is void

On a quiet Zen 3 machine, three runs of three were void, and `c44e03b` beside them was not. Cores in use during the rush, of the 18 that clients and homes share:

| | Clients at normal priority | Tails at low priority | Homes | Million deliveries a second | Tail lag p99, ms |
|---|---|---|---|---|---|
| `c44e03b` | 5.3, 4.8, 5.0 | 5.8, 7.0, 6.4 | 6.7, 5.9, 6.2 | 1.2, 1.6, 1.3 | 921, 544, 637 |
| `c0d00b0` | 8.4, 8.7, 8.8 | 3.9, 3.7, 3.6 | 5.0, 5.0, 5.0 | 2.0, 2.0, 1.9 | 221, 212, 217 |

The rush asks for over three million deliveries a second, which with its joins is more than 18 such cores give. The old lab read every tail at low priority, so tails
starved, closed with half of their commits unread, and joins went through. The present lab reads its timed tails at normal priority. It sizes that sample by the scheduled commits
(0.9 million deliveries), without the joins that every tail also gets (35 million), and so takes one reader in two. Those now compete with the generator, which falls behind.

Light tails take the n² term away: see [speed-of-the-rush.md](speed-of-the-rush.md#n-joins-n²-deliveries).

## The stampedes beside the release

The second design was to size the sample by the joins too (`2f21db2`), which gives one reader in eight. It was [refused](../runs/changed-tests.md#a-second-reading-after-the-work-on-speed), so the sample stands,
but it was measured, on the servers of `ab2a607`. Its valid runs are in [the runs on one machine](../runs/one-machine-up-to-0.3.0.md#the-rush). All three of `stampede.toml`, on a quiet Zen 3 machine, seeds 51 to 53:

| | `2f21db2` | `c44e03b`, in turn |
|---|---|---|
| Verdict | void, valid, void | valid |
| The generator's lag, p99, ms | 67, 6, 7 | 12, 11, 10 |
| Whole handoff, s | 6.2, 5.9, 6.1 | 5.7, 3.4, 3.1 |
| Join p99 around the switch, ms | 507, 179, 176 | 451, 165, 136 |
| Tail lag p99, ms | 81, 87, 81 | 915, 624, 627 |
| Million deliveries a second | 1.2, 1.3, 1.4 | 0.8, 1.2, 1.2 |

The wrong guess was that the sample alone made it void. The generator, which had been over 3 s late, now kept up. But the handoff is ordered at 8 s and the rush ends at 15, so a switch
at 14.1 or 14.2 s has less than a second of the rush after it. That handoff was not profiled. Deliveries fell to the release's, so this lab too keeps up by starving most tails.
The host held back the machine's cores for 10 to 14 s in each round of `2f21db2`, and for 25, 2 and 2 s in the release's.

`stampede-direct.toml` needs no smaller sample. With the lab as kept, which reads all its 120 residents at normal priority:

| Earlier, on another such machine | `c0d00b0` | `c44e03b`, in turn |
|---|---|---|
| Join p99 around the switch, ms | 56, 76, 61 | 193, 77, 106 |
| Join p99 when calm, ms | 30, 32, 33 | 38, 123, 56 |
| Pause in writes, ms | 30, 44, 29 | 52, 64, 69 |
| Whole handoff, s | 4.3, 3.8, 3.8 | 2.8, 2.6, 2.7 |
| Commit p99, ms | 15, 15, 19 | 16, 31, 16 |
| Tail lag p99, ms | 52, 51, 51 | 57, 59, 57 |

`ceiling.toml` holds no tails, so the sample does not touch it. At 7,000 a second `ab2a607` was void three times, with the generator 230 to 809 ms late and a join p99 of 4.2 to 5.2 s.
Its homes took 7.9 to 8.9 cores where the release's took 5.3 to 5.5, its clients 14.0 to 14.4 against 14.9, and its authority all six against 5.5.

## `stampede.toml` on a quiet Zen 5

Faster cores do not mend it. Seeds 61 to 63, alternately, each build with its own lab as shipped:

| | `9cde85f`, all void: the generator was 3.5 to 5.0 s late | `c44e03b` |
|---|---|---|
| Join p99 around the switch, ms | 5,563, 4,811, 4,164 | 134, 123, 127 |
| Tail lag p99, ms | 230, 192, 238 | 582, 570, 533 |
| Whole handoff, s | 7.1, 6.2, 5.9 | 3.5, 3.6, 3.4 |

How much of that is the lab's readers at normal priority, and how much the homes' uncapped wakes, has not been separated.
