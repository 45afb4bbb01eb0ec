# Giving way to joins

**Problem.** A home's tails and its joins share one link. [Spreading every crowd over 250 ms](the-cost-of-a-delivery.md) let joins pass, and made the lag p99 256 ms against a target of 100.
Full tails were not spread at all, and in `avalanche.toml` the largest home's machines dropped up to 2,600 packets a second at their own queues.

**Method.** `scripts/narrow-front` gives a front one link, of real packets. The designs are switches of [one patch](deliveries-and-joins-tried.patch) to `bd135de0`.
They ran side by side on their own cores of a quiet EPYC, with three new seeds and no link-time optimization. Every gate held. A run has some 400 joins at the front, so four decide a p99.

## Full tails on a narrow link

Their budget of 32 MiB a second for each core could be saved up for 500 ms. So it never held a tick's frames back.

    scripts/narrow-front 33000 300 guildhall-lab run scenarios/extra/crowd-of-full-tails.toml

| Cut to 10 s | Packets dropped | Join p99, ms | Lag p99, ms | Homes' processor seconds |
|---|---|---|---|---|
| As it was | 6,026, 2,451, 1,780 | 1,021, 229, 223 | 140, 100, 91 | 7.4, 7.8, 7.1 |
| Only 2 ms can be saved, so each frame waits | 376, 235, 180 | 53, 57, 39 | 82, 82, 82 | 7.9, 8.5, 7.9 |
| **10 ms, and a round of tails waits until the last is paid for** | 336, 369, 301 | 61, 57, 50 | 84, 83, 81 | 7.5, 8.3, 7.5 |

I chose the last before it could be measured, because a tail that waits asleep sends all its streams in one write. That saves only 2 to 4%, and the simpler one is at least as good for joins.
[On separate machines](../bugs/K580-a-full-scheduler-starves-trunks.md#result) the largest home now sends 0.1% of its segments again, where it sent 1.6%.

## A crowd of light tails

    scripts/narrow-front 14000 2000 guildhall-lab run scenarios/extra/crowd-of-light-tails.toml

| With 40 joins a second | Join median, ms | p99 | Lag p99, ms | Packets dropped |
|---|---|---|---|---|
| No spread | 44, 25, 14 | 766, 1,100, 252 | 268, 210, 216 | 3,251, 5,516, 67 |
| No spread, and tails' sockets get a lower `SO_PRIORITY` | 9, 10, 10 | 22, 26, 22 | 318, 336, 214 | 26,148, 25,517, 20,837 |
| **Spread** | 7, 7, 8 | 323, 115, 23 | 287, 292, 282 | 0 |

The kernel's precedence is the best for joins' p99, and does little for the lag, since the link is the limit. But it works only if the narrowest queue is the host's own and has bands, as this one was given.
The separate machines' queue was a tunnel's, which has none. So **the timer stays**. The spread's two high p99s were not traced.

What changed is when it runs. **A crowd is spread only if its stream has had a join in the last 8 s.** I first went by any join request that the process took. But a member's entry into a hidden circle is such a request, and would have shown in everyone's lag.

| `extra/deliveries.toml`: 8,000 tails and no joins | Target | Always spread | **Only for joins** |
|---|---|---|---|
| Lag p99, ms | 100 | 259, 266, 256 | 132, 131, 144 |
| The home's processor seconds | | 13.0, 12.5, 16.4 | 15.4, 14.7, 16.0 |
| µs a delivery, taking 800,000 | 8 | 16, 16, 21 | 19, 18, 20 |

**Both are missed.** By arithmetic, the sweep takes 50 ms on four threads, a message that follows another waits up to 60 ms for its trunk's tick, and the lab's readers do the rest.
The costs: fewer messages share a write, so a delivery is dearer. And writes, returns, other groups' joins and a rush's first join no longer pass a quiet group's crowd.
With no spread at all, the full house's commits at the largest home had a median about 4 ms higher. A short direct rush had a median of 13.5, 14.6 and 13.7 ms with all these changes, and 13.9, 15.3 and 13.7 without.

Of a delivery, `send` has 46%, and half of that is loopback's receiving side. The tail has 8%, the streams around it 6, the framing 9, TLS 5, waking 5, and parking threads 5. So `send` alone is over the target, and the whole is twice the limit.
The designs tried for it are [a thin framing](a-thin-framing.md), [threads that keep their connections](fan-out.md#a-wake), huge pages, and the spread above.

## Idle tails

`extra/idle-tails.toml` has 8,000. All four ran at once, for 18 s, on a machine with a load average near 100. On a quiet one the kept design took 4.8%.

| | % of a core; the target is 2 | |
|---|---|---|
| 0.4.0 | 9.8, 10.5, 10.3 | |
| **A status every 6 s, on the tick** | 6.8, 6.1, 6.2 | |
| On whole seconds, so threads wake less often | 6.3, 5.8, 5.9 | Not worth bursts of a thousand packets |
| Every 18 s | 4.0, 3.6, 3.6 | A frozen server would be found after 21 s, not 9 |

**Missed.** A status costs about 30 µs, since all its memory is cold. `send` has 30% of the profile, and switching threads 15. By the last row, a home with no statuses at all would still take about 2.4% on that machine, for its logs, spot checks and timers.

**Memory is met, at 17 KiB a tail** against 19. The home has 188 MiB with 8,000 tails and 57 with 100, in one run each. The 43 KiB of 0.4.0 were counted that way too, and the earlier figure of 24 wrongly included the process's own.
Counted by the allocator, a tail has 15.6 KiB. The largest blocks are rustls's buffer of 4 KiB, and two of about 1.2 KiB.
