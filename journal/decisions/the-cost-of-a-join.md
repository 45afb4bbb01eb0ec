# The cost of a join

**Problem.** A join should cost the authority half of what it did in `c44e03b`, about 390 µs over three replicas. It cost 5 to 19% more
instead, which filled six cores at 7,000 joins a second, and nobody had profiled why. **The target is missed, and so is parity.**

## Where the time goes

`ceiling.toml` cut to 10 s, under `perf` with frame pointers, on Zen 5 cores that also ran compilers. Both builds were past capacity.

| Share of the three replicas, % | `0a8178e` | After the changes below |
|---|---|---|
| Applying, publishing and freeing views | 26, and 3 on other threads | 25, and 2 |
| Taking a request and building its answer | 20 | 19 |
| HTTP/2, TLS, sockets and the scheduler | 20 | 22 |
| Checking signatures | 10 | 10 |
| Follows, grants, and the batches of tails and trunks | 8 | 7 |
| The log | 4 | 5 |
| Checkpoints | 1 | 3 |

No function has over 7%. Across the rows, the allocator takes 9%, `memmove` 7% and SHA-256 3%. On Zen 3, which has no AVX-512, signatures take about 13%.
Nearly all of applying is waiting for memory, and each join is applied three times. Even with that row at zero, a join would cost over 600 µs.

Beside `c44e03b`, and taking the cost of signatures as the unit, the growth is spread as widely: the kernel, the persistent maps, the allocator,
trunks and tails, and the log. That is one profile of each, in which the two had different batches, so it shows no more than that.

## A measure that noise does not move

The same build varied by 30% from one run to the next. Builds that run *at once on one core* meet the same neighbours, and their ratios repeat to 1 or 2%.

```sh
cargo bench -p guildhall-machine --features fixture --bench rush --no-run   # once for each build
taskset -c 9 ./before & taskset -c 9 ./after
```

That benchmark applies the scenario's joins, publishes a view for every 12, and builds the answers. It stands for about a third of the authority's time. The figures
are from an earlier form of it, which also had one message for every five joins and checked that all builds reach the same heads.

| Change, by itself | Gain in the benchmark | Kept |
|---|---|---|
| A command's roster paths are fetched together, *with the nodes beside them* | 5 to 6% | yes |
| The same over all the commands of a view | No more | no |
| The same before proofs of membership | None | no |
| mimalloc's plain entry point in place of its aligned one | 4 to 5% | yes |
| mimalloc 2; jemalloc | The same; none | no |
| An opening skips over joins without decoding them, and takes its large peaks from the tip. Measured with the faster decoder. | 5% | yes |
| A copy of the open block has room to append | 2 to 3% | yes |
| Ids compared by words, and no path hashed for a map of one row | 0 to 3% | yes |
| `imbl` with nodes of 6 and 8, not 16 and 32 | 5% worse | no |
| Huge pages | 6 to 15% | no, see below |
| **All that was kept** | **14 to 17%** | |
| No view is kept, so everything changes in place | A further 29 to 34% | Only a bound |

Some changes lie outside the benchmark. Each was sized by its share of the first profile, and not timed apart.

| Change | Share before |
|---|---|
| A stream's settings are hashed and counted once, not for each answer and view | 2 to 3% |
| A request holds no cut while it waits for the log. Three views held made the benchmark 19% slower, in one run. | 2% |
| A thin answer's slots are copied once, into a buffer of the right size | 1% |
| A checkpoint's diff does not read the subtrees that it shares; a newcomer is not sought in the roster | 1% |

Together that is 7 to 9% of the authority by arithmetic. **It does not show in the whole**, where the log's own threads and the trunks' phases came in at the same time.

| `ceiling.toml` at 7,000 a second, quiet Zen 3, in turn | Authority's µs a join | Join p99, ms | Commit p99, ms |
|---|---|---|---|
| `c44e03b`, with its own lab | 855, 764, 785 | 2,382, 213, 213 | 512, 149, 165 |
| With the first of these changes. All void. | 957, 942, 958 | 5,575, 5,068, 5,522 | 10,096, 10,078, 11,920 |
| The same with huge pages. All void. | 929, 898, 932 | 5,755, 3,134, 4,352 | 11,750, 4,909, 10,184 |
| `c44e03b`, half an hour later | 770, 772, 765 | 220, 294, 183 | |
| `c0d00b0` beside it, which wakes trunks less often when busy | 925, 886, 858 | void, 2,710, 3,028 | |

Offered 10,000 a second, the second row finished 7,013, in one run. Zen 5 holds 7,000, but with the same gap. These ran in turn at a load average of 40 to 55, and the first pair is void.

| Zen 5, with every change above | Authority's µs a join | Join p99, ms | Commit p99, ms |
|---|---|---|---|
| `c44e03b` | 772, 737, 717 | 4,822, 118, 65 | 688, 104, 60 |
| The code of this entry, with frame pointers | 847, 830, 793 | 2,621, 285, 223 | 582, 278, 231 |

## One join alone

The target of 4 ms is missed, and no design was tried for it. `guildhall-lab calls --only join` in the large group, on four Zen 5 cores of a busy machine, in turn:

| Medians of 41, ms | `c44e03b` | The code of this entry |
|---|---|---|
| Direct | 8.0, 7.3, 7.4 | 8.2, 7.4, 7.3 |
| Through a home | 9.0, 8.3, 8.3 | 8.2, 8.5, 7.8 |

A direct join takes 1.7 ms to connect and get the chain, 0.6 to sign, 3.1 to wait for the snapshot and 2.1 to check it. So the client's own steps are over 4 ms,
and the target needs them to overlap: signing beside the handshake, and the screens' hundred signatures on several cores.

## Designs that were not kept

- **Huge pages** gave 3 to 5% on real processes, for 15% more memory at the authority. They were set by `madvise` on mimalloc's first arena. That rests on the
  allocator's layout, small processes pay the most, and the gain does not bring 7,000 a second within reach.
- **Changing in place under a lock** would save the bound above, about a tenth of the authority. But an applier is busy for nearly half of the time, and
  every request would stand still meanwhile. **Two views that take turns** apply everything twice, which costs more than the copying. Neither was built.
- **Tables that keep versions** for retries and each user's circles would save about 4%, by their shares. They need a rule for a view that forks, as a failed import
  does, and they rehash or compact in one step, which stops the applier for a time that grows with the group. Not built.
- **Two signatures a join** needs a new format of entries.

## Wrong guesses

- That fetching paths together saves nothing, as [an earlier trial](speed-of-the-rush.md#from-fragile-to-steady) had it. Copying a node counts a reference
  to its sibling, which is atomic and so waits alone. The siblings have to be fetched too, and the gain is within that trial's noise.
- That allocators do not differ. The `mimalloc` crate always asks for alignment, and mimalloc 3 then takes a slow path and a larger block for most sizes.
- That decoding was 7%. Over half of that was the build without link-time optimization.

## What to try next

Half needs less to be done, not the same done faster. An entry for each circle triples the signatures, the applying and the answer's parts, and only a new
format removes that. Short of it: followers that take the leader's roots and add new members to a roster in bulk, and a trunk that
neither grants nor follows for a joiner who has already gone.
