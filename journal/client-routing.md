# How the client finds a way, and when it tries another

## The problem

A join has 750 ms when a replica is killed, paused or cut off. A paused replica says nothing, so the
client must ask a second one on a timer. But a second replica, like a hint or the authority behind a
home, is a new TLS handshake, the largest single cost of a join. A timer that fires because a server
is overloaded doubles the load that made it fire.

In 0.2.0 each request found its own way, by racing a leg through the home, a direct leg and a call to every hint. Nothing was
ever closed, and tails learned nothing from requests. On 90 machines, when the largest home died, a machine with 2,100 sockets had
18,000 within 12 s. The users of a home that was cut off saw nothing for two minutes.

## Replicas

These were weighed on paper, and only the last was built:

- **Ask all at once.** No wait, and three handshakes for every join.
- **A fixed 250 ms.** A first call takes three round trips, which is 240 ms on an 80 ms link before
  the server has done anything. Most distant joins would be sent twice.
- **A budget of hedges**, such as a tenth of all calls. When a replica pauses, every call under way
  needs one, and a client that makes two calls in its life has no history to earn a budget from.
- **Hedge on silence, not on lateness.** A call waits up to four times as long for a replica that
  still answers other callers, and for as long as bytes of its own answer keep coming. A first call
  waits 350 ms, and patience follows twice the usual delay. A second hedge waits four times as long
  as the first, since two silent replicas point to load.

In `crates/client/tests/link.rs`, 2,000 calls to a replica whose delay climbs from 5 ms to 1.5 s send
no copy, and a paused replica costs 250 ms once. A new client cannot tell slow from silent, so
direct joins to a server that takes over 350 ms are still sent twice.

The 350 ms assumed an 80 ms path, so a first join at 160 ms always called two replicas. The first wait is now at least three times
what the connection took, and bytes of the handshake count as life. Starting the estimator from the connection's time alone was
wrong: a server that is slow from the start got 16 copies in that test, which allows 11. It starts from the first answer less
two handshakes. A client with a home is part of a crowd wherever else it calls, so there it asks a second replica only after silence.

## One router

`crates/client/src/router` takes events, the time and one random number, and returns decisions and when to wake it. After each event it
works out everything anew from its state, so no decision depends on remembering which event came last. A request is on one way at a time.
[The TypeScript port](routing-in-typescript.md) runs the same vectors. The alternatives were weighed on paper:

| Choice | Alternative | Why not |
|---|---|---|
| A silent home is left only once a probe of the authority is answered. | Leave at the silence. | A phone's own stall looks the same, and a half-fetched answer would be fetched again. |
| A reply earns its request a millisecond for each 4 bytes, up to the limit again. | Never leave while bytes come. Or leave at a share of the limit. | The first lets a home drip for ever. The second fails any answer over about 250 kB at 150 kbit/s. |
| Silence and refused connections move every group. Lies and refusals move one. | Move the whole client. | A lie may be that group's authority's, which could then drive users from their home. |
| The check of the home is a whole request, for the signed time. | Ask it for the chain. | A home that is cut off passes that, and its users would stall on every return. |
| A direct answer waits for a check's first frame, unless the home was last silent. | Always wait, or never. | Always costs 2 s a request under a frozen home. Never takes a former authority's receipt. |

The last row leaves a window: checks are a second apart, and under a home that was last silent one answer may come first.

**It is more code, not less.** The three files that it replaces had 638 lines. The router has 885, what runs it 874, and `link` went
from 320 to about 640. The old code did not close connections, probe, check, vouch or watch progress, and `select!` held state
that now has names. The aim of less code was missed.

### What it gained

In `crates/sim/tests/sim/crowd.rs`, connections for each of 100 users: the most, and 70 s after a fault of a minute.
The old client ran against the same servers, and fails all five tests. The simulation closes no idle connection, which overstates
its last column, and it has no crowd large enough to make the authority late, which is what gave nine.

| Fault | Old | Router |
|---|---|---|
| None | 2.0, 2.0 | 1.0, 1.0 |
| Home down | 2.9, 2.9 | 1.0, 1.0 |
| Home paused | 5.0, 5.0 | 3.1, 1.0 |
| Home cut off | 4.0, 4.0, with a third never going direct | 2.0, 1.0 |
| Authority down | 3.4, 3.4 | 1.0, 1.0 |

On real processes and loopback, with 20 members, on a busy machine (`crates/guildhall/tests/cli/route_times.rs`). The old client ran once, and the router twice.

| | Old | Router |
|---|---|---|
| Home cut off: the last tail, with nobody writing | 132 s | 2.9 and 3.7 s |
| The same with everyone writing: the last tail and write | not measured | 1.0 and 1.7 s |
| Home frozen: the last write, and the last tail | 2.2 s, 29.6 s | 2.1 to 2.2 s for both |
| 50 messages at once, five times a run | 23 to 49 ms, 16 to 32 out of order | 12 to 34 ms, none |
| 50 messages in a pause of 6 s | 6.1 s, 29 out of order | 6.0 s, none |
| A retired server switched off: the last tail | 83 ms | 99 and 130 ms |

The last row shows nothing: the new authority tells the home at once, so it does not reproduce the 36 to 51 s seen on 90 machines.

### A probe shows only that the authority is up now

At first a probe that was answered sent its group direct. On 90 machines, `blackout.toml` ended its 15 s pause just as held requests
probed, and about 18,000 clients went direct although their homes were back a second later: 7,555 connections at a replica. The home's
own `CutOff` may have had a part in that, and was changed too. Now the probe comes at 60 to 70% of the limit and is closed, and the home gets 3/5 of
what is left. That first left a request that had also searched too little to go direct, so 2 s are kept back.

### Slow phones

Missed deadlines in `slow-phones.toml`, one run each on a busy machine, with each change on top of the last:

| | Missed |
|---|---|
| 0.2.0 | 30 |
| The router. No join misses any more, only reopened tails. | 30 |
| A silent tail is kept until a small request elsewhere has ended. | 10 |
| Servers hold back what a user's socket cannot take, and a first try at sizing the gap | 4, and 1 |
| The gap that comes with a snapshot is sized by the link's pace. | 0 |

A stall of 5 s ended a busy tail. The new snapshot, up to 170 kB with its gaps, then queued behind the old tail's bytes. A fixed gap of 16 slots
also gave none, but costs every fast client a page and a second connection after a failover. The first measure of pace, from chunk to chunk,
saw an endless rate before 221 of 224 reopenings, because short or stalled answers come in one burst. It is now taken over the whole call.
Stalls still send some phones direct, when a probe wins the race as the link returns: 78 in one run.

## The order of writes

Waiting for each receipt costs a round trip a message. Numbering entries changes the stored format. So a request repeats the user's unanswered
entries first, which commit only once. Done for each write alone, 50 at once would send 1,275 entries. So requests leave from a task, calls
made together share one, and the bytes under way are what the link carried in two seconds. `Writer` is the same outbox with no repeats.
For 256 messages of 32 KiB on a simulated 1 Mbit/s uplink, 251 failed before. Now none does, and 8.44 MB are sent for 8.39, in 71 s.

One stream takes at most 256 ordered writes, or 1 MiB, a round trip. A server that turns a whole request away, as a full one does, would
fail a removal for the message before it, so such entries go again alone.

## Time

Re-signing after `DeadlineTooFar` looked safe, since the refusal is signed. It is not: a home can
keep the first entry and submit it once its deadline has come into range. So a write first learns the
time, from the refusal of a request that has already expired, and is never signed twice. Only a join
guesses, because a second join does nothing.

## Bugs

- A replica's `Unavailable` frame counted as bytes of an answer on its way. With one replica paused
  and an election until 500 ms, the call took 1,794 ms. Found by the link's tests. It now takes under
  580 ms.
- A home that had missed a handoff answered with a redirect that the client already knew. That was
  taken for a redirect loop, and the client went direct for 30 s. Found by reading the home's proxy.
  The home is now told where the group is, once for each tenure.
- A direct tail from a former authority, restored from a backup, went on delivering commits after the
  client had verified the next tenure. Found by a test of heads beyond a seal. Such a tail now ends at
  once. Through a home it cannot, as one stream's last frames may follow another's redirect.
- Wrong guess in a test: that a kick always arrives as a commit. A tail that is only milliseconds old
  is not up to date yet, and its reader learns of the kick from a snapshot, as the protocol allows.
- A probe that was dropped with its request did not count, so an outage got more than one a minute. Found by the router's stories, over 100 seeds.
- A home with no quorum held requests for most of their limit, and an order, which has none, for good. Both were found from the TypeScript side.
- A tail that was being reopened failed if the application did not read for 20 s, since the router's time ran on. That work now has a task.
- Two runs of the lab blamed the router wrongly. Its network did not pass on `close` and `progress`, and it took each check of the home for a reopening.
