# The copy on slow and lossy links

**Problem.** The source kept 28 requests of 512 KiB under way, and gave each 10 s. At 10 Mbit/s those need 12 s together, so all were
given up just before they arrived and sent again, until the attempt was abandoned. At 0.1% loss its three connections carried about 2 MB/s.

## How a request crosses

| Option | Verdict |
|---|---|
| Smaller requests | Each run of a stream waits for the one before to be applied, some 30 ms. A stream of 92 MB in runs of 128 kB would take 21 s for that alone. Not built. |
| Smaller requests, merged at the target | The same gain as the next, but the step after the copy must then count pieces. Not built. |
| **The same requests, cut into fragments** | Chosen. The target's checks and its log see what they saw before. The remainder and the seals use it too, and stay one command each. |

A fragment is acknowledged when it arrives, long before it is applied. So the window counts only bytes on the wire, and a slow log at the target
does not look like a slow link. A replica is passed over when a ping is late and no byte has moved, and never because a request is slow.

| In simulated time, at 80 ms | Before | After | The link allows |
|---|---|---|---|
| 20 MB at 10 Mbit/s | Abandoned after 46 s | 17.5 s, 1.01 bytes sent for each | 16 s |
| 2 MB at 200 kbit/s | Not run | 85 s, 1.05 | 80 s |
| 8 MB at 10 Mbit/s, and the target's leader is cut off | 21 s | Under 12 s | 6.4 s |
| 30 MB in one stream, 48 connections of 200 kB/s, 1% loss | 10.2 s | 9.2 s | 3.1 s |

The last row shows that where connections are the limit, the pool does most of the work. Over real packets it did not do all: `long-haul.toml` at 0.1%
loss copied in 37 s with the pool alone, and in 11 s with fragments, one run each on a busy machine.

On a quiet machine with 32 cores, with that scenario cut to 18 s and 300 joins a second, the whole handoff took 7.0, 6.1 and 6.5 s with no loss, and
8.7, 10.3 and 8.7 at 0.1%. **That is 1.33 times as long at the median, where the aim was 1.25.** In a trace the window stood near 400 kB for the first 1.5 s,
while the pools doubled. That is a fixed cost, so it should matter less in a longer copy, but this was not measured. One of three further runs at 0.1% took
18.7 s, for no cause that was found.

## The window

It had to leave room for joins, so it follows pings on the lane that joins use. Three rules were tried. The first column is a model of one queue
at 100 MB/s, to which something else adds 0 to 70 ms at random. The second is `long-haul.toml` on a machine with twice as much work as cores.

| Shrink when a ping is 25 ms late | Share of the link | Real packets |
|---|---|---|
| Always, as LEDBAT does | | The window fell from 14 MB to 340 kB in a second |
| But not below what was lately carried in a round trip | 0.4% | It stayed near 300 kB, and the handoff took 33 s |
| **Only if a window a quarter larger has brought no higher rate** | 68% | 2 to 6 MB, and 18 s |

The wrong guess was that late pings are the copy's doing. A busy processor makes them as well, and so does a link that others have filled. Only a trial tells the two
apart. With nothing else on the link, the last rule keeps it full with a queue of at most 43 ms, at 1 to 100 MB/s. That is from the model alone:
joins beside a copy on a real link of limited rate were not measured.

Two details decided whether it worked. The round after a shrink acknowledges the larger window, and taking that for the new rate held the copy at 0.6% of the
link. And at the smallest windows a quarter more is less than one fragment, so a trial must add at least that.

## Three senders, and pools that do not wait

**Problem.** At 1% loss the copy of `long-haul.toml` took 23 to 42 s. A trace showed a window of several megabytes and a rate of 5 MB/s: the 48 connections
of one replica carry 10 at best, and their pools took seconds to get there. On 90 machines the same replica's link was also nine tenths full with the rush.
Each pass now logs how long it waited for its own disk, for the link and for the target, so the limit can be read off.

| Option | Verdict |
|---|---|
| Fewer bytes | Not built. Signatures, salts and the lab's texts are random. A table of authors and times would save about 12%, by arithmetic. A general compressor would let sizes show text. |
| More connections from the leader | Not built. It would leave the whole copy on the link that also carries the log. |
| The leader hands single requests to whichever replica has room | Not built. It would balance best, but the leader must then cut requests without reading them. |
| **Each replica sends whole streams, with a window of its own** | Chosen. A follower runs the same sender, and the leader still decides every step. |
| **The window's rate warms the pool** | Chosen. A pool had measured each doubling for four round trips, while the window waited for the pool. |

The first pass of 120 MB at 80 ms and 1% loss, over real packets, with the scenario's load cut to a sixth. One run each, on four cores of a busy machine.

| Each adds to the one before | Seconds |
|---|---|
| `0a8178e` | 24 |
| The longest stream gets its share of the requests | 20.1 |
| Three senders | 16.7 |
| Pools warmed by the rate | 8.6 |

Three senders gained little alone, because one of them stood at the smallest window for a second and then stayed at half the others' rate.

A shared pass never carries the promise. A follower's view can be ahead of the leader's, and hold a withheld slot whose purge the leader has not sent yet.
A replica that fails is left out for the rest of the attempt, so a follower that cannot reach the target costs one pass's restart.

**A mistake.** Requests in fragments had random numbers. In the test of non-interference every draw is the same, so two senders' fragments met in one
request, and the handoff hung. Each replica now counts in a range of its own.

## The end of the copy

On 90 machines, 6 to 7 s passed between the end of the first pass and the switch. Passes went on until one was under 128 kB or no smaller than the last, each
with a round trip's wait. Then came the cards, and then the promise, whose own pass of half a megabyte crossed on one cold connection in 0.6 to 1.3 s.
The first guess for that wait was a checkpoint.

The promise now follows the first pass that would take no longer than the notice, on the warm lane, and the cards go during the notice.
The same stretch took 4.7 s on the ordinary network and 1.8 s with large packets, one run each. Most of what is left is the second pass, of 14 to 22 MB.

## `long-haul.toml`

Seeds 31, 32 and 33 at `cc18d9b`, over real packets, on 16 quiet Zen 3 cores with no link-time optimization. Every gate held in each.

| | Budget | 0.1% loss | 1% loss |
|---|---|---|---|
| Whole handoff, s | 15 | 7.8, 6.1, 6.5 | 11.2, 10.0, 11.6 |
| Join p99 around the switch, ms | 500 | 179, 172, 199 | 282, 255, 492 |
| Join p99 when calm, ms | 300 | 168, 155, 156 | 259, 237, 296 |
| Commit p99, ms | 250 | 173, 171, 175 | 231, 213, **372** |
| Tail lag p99, ms | 300 | 98, 100, 96 | 192, 179, 193 |

The last run at 1% is from a busy Zen 5 machine and a build a few commits older. Its quiet run was cut off with no verdict by a limit of 100 s, which the others only just kept.

Before the last changes to [the target's side](speed-of-a-copy.md#with-every-signature-checked), the whole scenario also ran on machines of eight cores, one of which was 85 to 97% busy.
At 0.1% the handoff took 10.9, **15.9** and 10.2 s there, against 19.7, 18.7 and 14.7 for `0a8178e`. At 1% it took 18 to 22 s, and every gate held.
