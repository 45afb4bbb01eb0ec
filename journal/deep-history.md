# Pagers slow joins down, and what would stop that

The figures are in `docs/history-performance.md`. They were taken at `a4da056`, except for the cold run
at 5 million commits, the refill at 50 million and the faster of the two handoffs, at `10f3af4`.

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

## Why the idle class is not in yet

The same threads carry a handoff's copy, a replica's refill and the pages that close a returning reader's
gap. In the idle class a thread has a weight of 3, against 110 now and 1,024 for a live one, and that holds
against other programs too. A refill had already been seen to stall at niceness 10 on a crowded machine.
A thread cannot leave the class without privilege, so no watchdog could rescue it.

The fear is not confirmed. `stampede.toml` was run once each way, and its handoff took 10 s as built and
5 s with idle threads. Both runs were void, for want of sockets and for generator lag, so they show
nothing. The idle class was not tried at 50 million commits, where paging is a tenth or more slower and
might fall under 2 million.

The likely mend is a lane and a pool for copies, which stay at niceness 10, with only readers' pages in the
idle class. It needs a test on a crowded machine first.

## Other findings

- A handoff was expected to be bound by the disk. It is bound by refolding on the target, at about 4.5 µs a
  commit, and more requests in flight gained little on loopback (23.9 s, then 21.9 s). The profile is of a
  smaller run, of 1.5 million commits. The target's log applies one command at a time, so going faster
  means importing different streams side by side.
- The write pause was 31 ms with no messages and 42 and 58 ms with 5 million. That is too few runs to say
  whether it grows.
- Joins had a p99 of 86 ms during the refill of 50 million commits, and commits one of 83 ms. At 5 million
  it was 25 and 18. Syncs that wait behind the refill's writes on the shared disk are a guess, not tested.
- The audit's memory doubled for ten times the commits, and so did its speed. Start-up is a large part of
  the shorter run's 2.7 s, which may explain both.
