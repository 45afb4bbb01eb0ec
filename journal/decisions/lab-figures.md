# Stalled tails, and the load on an authority

## Stalled tails

`frozen-tails.toml` freezes one follower for 14 s under sixty direct tails. The lab reported a reconnect p99 of
7.8 ms and exited with 0. Its clock began when the client gave up on the tail, and gap fills were not timed. The
same scenario now gives 9,162 ms and misses its budget.

Whether a tail is late depends on when a commit was acknowledged, which on many machines only the merged record knows.

| Option | Verdict |
|---|---|
| Time every delivery | Not tried: up to six million a second. |
| Time all deliveries of a few sessions | Not tried: some fifty sessions of 100,000 would stand for a p99. |
| Record every silence | Not tried: in a quiet stream each delivery ends one. |
| Watch heartbeats | Not tried: a home can send them while it delivers nothing. |
| Put the time at which an entry was due in its salt | Chosen. |

A reader sees from the salt that a commit is at least 500 ms past its schedule, and records only the first and last
batch of such a spell. The report then drops spells in which the write was slow and the delivery was not. A tail
that is closed records its next position, so a commit that never came counts too.

The price is that a stall under 500 ms shows only if the client reconnects. And a tail with nothing to deliver
cannot show that it was still going, so a stall late in a fault is counted from the fault's start.

`recover_s` took the first calm second. A relapse after it fell in the disturbed period, where no calm figure
looks, so it now takes the first calm second after the last bad one in that period.

Counting gap fills in `deliveries_per_s` was a mistake: the backlog raised the best ten seconds from 2,890 to 4,192.

## Segments and connections

The machine's own counters mix a replica with the lab, its relays and other servers. `sock_diag` gives each socket's
segments, but a listing misses the connections that come and go between two samples, which in a stampede are the
point. So the lab also subscribes to the kernel's notices of destroyed sockets, which carry their last counts.

## Amplification

Requests cannot be counted from outside, since they are streams inside TLS. Each replica counts those that reach it
as an authority. The lab's authors send waiting entries together, so a write counts once for each entry; otherwise
batching would hide retries. A ratio for each server would be noise where a server has two requests in a period, and
one for the whole federation would hide a small authority. The figure is the worse of the whole federation's and that
of the servers involved.

## A first run of `blackout-small.toml`

One run of a release build of commit `ad16ba4`, seed 22, on 32 cores that other builds and tests were using. The load
average was 48 before it and 165 after. **It failed gates 10 and 11, and was void**: the generator ran out of sockets
and was 8.6 s late at p99. So the figures show that the lab sees the collapse, and do not measure it. The other ten
gates held.

| Figure | Budget | Seen |
|---|---|---|
| Violations of gate 10 | 0 | 4,315 of 10,186 checks |
| Joins of the rush that never finished | 0 | 1,646 of 2,300 |
| `amplification` | 2 | 3.1 |
| `authority_connections` | 400 | at least 1,209 |
| `authority_segments_per_s` | | at least 3,602 |
| `attempts_per_join` | 1.2 | 1.66 |
| `tail_lag_p99_ms` | 200 | 132,509 |
| `recover_s` | 5 | 81.8 |
| `reconnect_p99_ms`, `commit_p99_ms`, `join_p99_calm_ms`, `handoff_done_s` | | infinite |

The sampling of sockets stopped partway, because it opened a descriptor for each listing and the lab had none left.
It now keeps one.

## The largest home's users

Each machine played one range of users, who are numbered by home. With twelve client machines in a site and a
hundred of `long-tail.toml`'s clubs, one played 5,685 of the largest home's 27,582 memberships. When that home dies they
all connect directly.

| Option | Verdict |
|---|---|
| Twelve interleaved ranges for each machine | Even, but of 1,000 machines one called 78 others, where the test allows 60. |
| Each of a site's three largest homes divided among all its machines | Chosen. No machine has over a tenth. |
