# Simulating the whole system

## The problem

The log had a fault test of its own, but nothing had run handoffs, catch-up, tails and erasure
together under faults. Their bugs need two or three rare events to overlap, and a real cluster
gives neither enough runs nor a way to repeat one.

## Choices

**Replay.** tokio draws lots in `select!` and among the waiters of a `watch` channel. Writing
`biased;` everywhere does not reach the second, which openraft uses throughout. Only
`--cfg tokio_unstable` exposes the seed, so the workspace builds with it. A flag for the simulation
alone would have left the test suite's seeds unrepeatable. `HashMap` seeds needed nothing: no
map's order decides anything, and trace hashes agree across processes and thread counts.

**The truth comes through a client.** Reading the servers' memory would tie the checker to their
insides. Instead two users make every stream and are never removed, and read it whole at the end
from each replica alone. The price is that the makers of a stream never leave it.

**Markers.** A client drops frames that it does not expect, so its events cannot show a leak. Each
message carries a random marker, which is looked for in the raw bytes of replies and of disks.
Tenure keys are found the same way, from a tap on the servers' randomness.

**Handoff steps come from the status,** not from decoding the servers' private messages. The quick
set fails if any step is never struck.

**Staged regressions, not pinned seeds.** Seed 89 found the first bug, and stood for another world
as soon as the plan gained a field. Each bug is staged instead, by holding chosen calls back. All
five staged tests were seen to fail without their fixes.

## The first version was too gentle

It failed 1 seed of 600, which looked like good news. The counts said otherwise: in its first 100
seeds, 7 caught a replica up by snapshot, 1 aborted a handoff after a copy, and none repaired a
block. Neither of the log's planted faults had been named after two minutes of seeds.

| Change | Effect |
|---|---|
| Write, purge and wait for a trim before the faults | snapshots in 227 of 600 seeds; found the stray blocks |
| Delay calls between servers and history between replicas; empty a disk in mid-handoff | found the replica that dropped its group |
| Aim half of the faults at an authority; strand its leader; lose one of a commit's two copies | both of the log's planted faults named within 30 seeds |
| Users who come back with the first chain | the released server that keeps serving named at seed 3, not 166 |

With the first three, 10 of 4,000 seeds failed.

## Bugs

`bugs.md` has a line for each: a tail left at a former home, blocks left by a broken-off catch-up,
a replica that judged a copy by later purges and dropped the group, purged text brought back by a
repeated piece of a copy, and two groups from one charter. All were in the server. None lost a
commit or forked a history, and none was found in the log or the client.

For the stray blocks, the first idea was to remove all unnamed blocks at every checkpoint. That
would take blocks from under a running catch-up, which could then install a stream with holes. So
a catch-up holds a token until it is installed or dropped, and the removal waits for it.

One oddity broke no promise: a copy of an owner's request, delayed past the abort of its attempt,
began a new one. A tenure now remembers the request behind its last attempt, and repeats that outcome.

## Figures

Seeds 0 to 9,999 ran at commit f2a648b, after the last of these fixes, and none failed. That took
11 minutes on 8 shared cores. Run again in another process, 100 of them gave the same trace hashes.

| | Times | Seeds |
|---|---:|---:|
| Answers checked | 4,740,562 | 10,000 |
| Commits | 2,630,545 | 10,000 |
| Messages purged, and looked for on every disk | 786,066 | 8,476 |
| Handoffs to a new server | 7,356 | 5,471 |
| Handoffs back to a former server | 4,982 | 2,466 |
| Handoffs to the same server | 10,346 | 5,028 |
| Handoffs declined | 1,860 | 1,512 |
| Handoffs aborted after a copy | 68 | 67 |
| Ambushes, for each of 6 steps and 2 sides | 1,203 to 1,525 | over 1,000 |
| Empty disks | 15,679 | 6,202 |
| Old disks | 13,754 | 5,642 |
| Replicas replaced | 2,465 | 2,083 |
| Requests for history in a catch-up by snapshot | 72,222 | 4,326 |
| Requests to repair a block | 53 | 51 |

Aborts after a copy and repairs of single blocks are thinly covered. Most outages end before the
source gives up, and most damage to a store is found at a start, which refills it whole.

The test suite takes 32 seeds, and searches from seed 0 for each planted fault. On two cores that
took 19 s. The search's length changes with the code, and a later run on a busy machine took 59 s.

Seeds 10,000 to 19,999 were run at `85dcf05`, after refusals became final and the speed work. None failed.

Of seeds 3000000..3010500 at `ab2a607`, four failed: two in [the last step of a handoff](one-crossing.md#a-targets-word-ended-the-repeats), and two [behind a slow link](full-links.md).
With those mended, seeds 4000000..4010000 pass at `9cde85f`, and so do `faults.toml` and `twins.toml` with seeds 4412 and 4411.

## Voters, learners and fellows that run on

K2400 to K2406 lay in what no seed drew. The focus `Lineups` draws it, and checks each receipt against the disks as it comes, which needs no further fault to show a lost copy.
Its writers remember nothing, since a member who holds a lost commit would stop the group, and hide what the server had missed. Planted faults take the fixes out again.
