# K1651: on a full machine, a handoff stalls and joins are late

**Open. Load sets it off, but the cause was not traced.** There is no expected failure yet, since nothing reproduces it on demand.

**Seen once.** At load 300 on 32 cores, `smoke_passes_every_gate_on_nine_machines` had 16 violations of `everyone_in`. The eight joins that the report lists were late, not refused: they finished after 10.4 to 12.0 s, against a limit of 10. All 500 joins finished, and only `paging` failed besides. The handoff never ended, no write got a verdict for 6.7 s, and replica 2 of the source did not serve from 9.9 to 16.2 s. The run was void, with the generator 131 ms behind. The replicas' logs were not kept.

**Runs of the same test program**, with the same seed:

| Processors | Runs | Result |
|---|---|---|
| Shared, at load 55 | 3 | Pass. |
| One or two for each run | 4 | Pass. On one core a handoff took 11 s, on two 2.5 s. |
| One for two or three runs | 5 | 380 to 488 violations of `everyone_in`, and the handoff never ends. Void: the generator was 1.7 to 4.4 s behind. |
| Eight for four runs and 64 busy loops | 4 | `everyone_in` holds. One pager waits 11 s, which fails `paging`. The handoff takes 8.5 to 10.2 s, and the longest gap in writes is 0.2 s. |

Five more runs on one core were not read.

**What load does not plainly explain.**

- No run had a gap in writes near 6.7 s: the longest was 2.7 s. So neither overload control nor a vote-out is shown to be the cause, and neither is ruled out.
- In all four runs beside busy loops, the killed replica did not serve within 10 s of its restart. In the two whose logs were read, it logged `started` over 20 s late, about when the loops ended. In one, the source's replica 2 stayed voted out for 24 s.

**Guess.** Copies, pages and perhaps a start wait for threads of low priority (`net/src/threads.rs`, `spare.rs`), which other programs starve. If such a thread holds a lock that a write needs, that would give the gap.

**Next.** Run the test under `taskset` beside eight busy loops for each core, with `GUILDHALL_LOG=info,guildhall_authority::handoff=debug`, and copy the replicas' logs before it deletes them. Take the stacks of the replica that is starting. Compare with `lower_priority` and `become_idle` turned off, and with ed94e758, which was not run.

## In a rush

**Narrowed.** A handoff in a rush spent 8 s of a pass waiting for its window. The sender heard of each acknowledgement only after a round of the live threads, which took 50 to 200 ms, so the window stayed under 400 kB.
A copy is now sent on threads of its own. `a_copy_is_sent_while_the_live_threads_get_to_nothing` holds the transport to that.

| `scripts/overload home 3500 --cheap --handoff --seconds 16`, two seeds | `c348da2e` | `e69c848f` |
|---|---|---|
| The handoff, in s. A calm one of a group a quarter the size takes 0.7. | Not done in the run; 6.3 (void) | 3.9; 3.7 |

On a machine at load 100 it still took 14 s. The starved case above was not worked on.
