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
