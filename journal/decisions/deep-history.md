# Pagers slow joins down, and what stops most of that

Later figures are in [a run's entry](../runs/long-histories-and-large-rosters.md). The problem, the first options and the other findings
below date from `a4da056` and `10f3af4`.

## The problem

`deep-history.toml` passed every gate at its first run and paged 3 million commits a second, but joins
were twice as slow meanwhile, against a budget of 1.25. Their median went from 8 to 27 ms, so this was no
rare stall. Processor time by thread showed the authority's cores full, with history threads holding more
than half. At niceness 10 they were meant to get a tenth of a core that a live thread wants. That holds
for threads that never sleep. Live threads run in short bursts, and seem to wait at each waking.

## Options

Each was run once on an idle 32-core machine. The scenario was cut to 2 million commits and 28 s, with
joins from 2 to 12 s and from 17 to 27 s, and pagers from 14 s.

| | Million commits/s | Join p50, quiet / paged | Join p99, quiet / paged | Ratio |
|---|---|---|---|---|
| Niceness 10, as built | 3.57 | 7.7 / 23.4 ms | 21 / 53 ms | 2.44 |
| Fewer pages: `think_ms = 110` | 1.94 | 8.0 / 14.5 ms | 20 / 31 ms | 1.52 |
| `chrt -i -p 0` on every history thread | 2.13 | 8.4 / 10.6 ms | 27 / 26 ms | 0.97 |

The second row stands for a limit on the rate of pages. It misses both budgets, so no limit was built.
The third meets both, though its ratio is flattered by a slow quiet pulse: the medians differ by 1.27.

## Idle threads, with a way back

In the idle class a thread has a weight of 3, against 110 at niceness 10 and 1,024 for a live one, and that
holds against other programs too. It cannot leave the class without privilege. So copies first got
[a lane of their own](speed-of-a-copy.md). Pages must advance on a full machine as well, so the tasks stay with the
nice threads and are only lent to idle ones, and are taken back when those have done next to nothing for 100 ms.

Each row is one run of 2 million commits and 19 s.

| | Million commits/s | Join p50, quiet / paged | Join p99, quiet / paged | Ratio |
|---|---|---|---|---|
| Niceness 10, and a yield after each poll | 4.14 | 8.7 / 17.1 ms | 19 / 41 ms | 2.12 |
| Live priority, and a yield after each poll | 4.41 | 9.4 / 17.3 ms | 21 / 39 ms | 1.79 |
| The idle class for good | 3.05 | 9.4 / 10.5 ms | 20 / 27 ms | 1.37 |
| Lent to idle threads | 3.32 | 7.6 / 9.1 ms | 16 / 23 ms | 1.47 |
| **That, and a crowd's quorum rounds on a 10 ms beat** | 3.04 | 10.2 / 11.4 ms | 24 / 28 ms | 1.16 |

Yielding was the first choice, because a thread that yields holds no lock. It did little. The 1.16 was luck, from a slow
quiet pulse: three runs on a machine that ran nothing else gave 1.56, 2.07 and 1.39, alternately with 5.59, 2.05 and 2.47
for the old code (`ad44c66`). That paged 2.84, 3.62 and 3.40 million commits a second. Its join p50 was 10.4, 9.8 and 10.3 ms
without pagers and 53, 23 and 29 with them, its p99 23, 24 and 24 ms and 128, 51 and 61, and 114, 47 and 56 over both.
So the beat's own worth is not shown, and the target is still missed. What is left has not been
explained. Shared caches, the host, and idle threads that lose their core while they hold a lock are the guesses.

With 64 pagers on four cores beside eight spinning processes, every gate held and they read 208,000 commits a second.

That last guess is also a risk. On a machine that other programs fill, such a thread can keep a live one waiting until its next
turn. Taking the tasks back makes that rare, not impossible.

## Sending pages without copying them

A page's slots are copied three times between the file and TLS: when a block is decoded, when blocks are joined, and
when the frame is encoded. A trial removed all three, by slicing the read buffer and splicing the slices into the response.

| Million commits/s, alternately, 6 s each | | | |
|---|---|---|---|
| Copied | 2.81 | 3.29 | 3.23 |
| Not copied | 3.18 | 3.84 | 3.56 |

That is 10 to 17% more. It was not kept: the trial spliced by a marker, and doing it properly needs a span's slots in
pieces, in a type that clients and homes share. It is the first thing to do if the rate of pages has to rise.

## Other findings

- A handoff was expected to be bound by the disk. It is bound by refolding on the target, at about 4.5 µs a
  commit, and more requests in flight gained little on loopback (23.9 s, then 21.9 s). The profile is of a
  smaller run, of 1.5 million commits. What followed is in [speed-of-a-copy.md](speed-of-a-copy.md).
- The write pause was 31 ms with no messages and 42 and 58 ms with 5 million. That is too few runs to say
  whether it grows.
- Joins had a p99 of 86 ms during the refill of 50 million commits, and commits one of 83 ms. At 5 million
  it was 25 and 18. Syncs that wait behind the refill's writes on the shared disk are a guess, not tested.
- The audit's memory doubled for ten times the commits, and so did its speed. Start-up is a large part of
  the shorter run's 2.7 s, which may explain both.
