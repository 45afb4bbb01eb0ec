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
works out everything anew from its state, so no decision depends on remembering which event came last.
[The TypeScript port](routing-in-typescript.md) runs the same vectors. The alternatives were weighed on paper:

| Choice | Alternative | Why not |
|---|---|---|
| A silent home is left only once a probe of the authority is answered. | Leave at the silence. | A phone's own stall looks the same, and a half-fetched answer would be fetched again. |
| A reply earns its request a millisecond for each 4 bytes, up to the limit again. | Never leave while bytes come. Or leave at a share of the limit. | The first lets a home drip for ever. The second fails any answer over about 250 kB at 150 kbit/s. |
| Silence and refused connections move every group. Lies and refusals move one. | Move the whole client. | A lie may be that group's authority's, which could then drive users from their home. |
| The check of the home is a whole request, for the signed time. | Ask it for the chain. | A home that is cut off passes that, and its users would stall on every return. |
| A direct answer waits for a check's first frame, unless the home was last silent. | Always wait, or never. | Always costs 2 s a request under a frozen home. Never takes a former authority's receipt. |

The last row leaves a window: checks are a second apart, and under a home that was last silent one answer may come first.

### A request has a call on each way

At first a request was on one way at a time. If the home was silent for 4 s and the authority took 15 s a call, the client dropped a call that
would have been answered, and a join that 0.2.0 made failed at 20 s. Checks could not bring it back, since their limit starts at 2 s.

Longer checks were weighed on paper: the client would be back at 8 s and join at 16, and the next slower home would fail it again. The fault was
dropping a call that may still be answered. So the call to the home stays open beside the direct one, and the first answer wins. A home that was
only late is then gone back to, and a liar is not. The join succeeds again, through the home. It removed the decision `Recall`, and the simulated crowds hold as before.

### It is more code, not less

Lines in all, and without comments and blank lines. The order of writes is in neither count, since 0.2.0 had none.

| | 0.2.0 | First router | Now |
|---|---|---|---|
| Rust: choosing ways (`exchange`, `progress`, `search`; now `router/`) | 638, 532 | 891, 698 | 902, 699 |
| Carrying that out (`dispatcher`, `attempt`, `exchange`, `errands`, `connection`) | in the above | 874, 742 | 873, 737 |
| Choosing replicas (the crate `link`, with `Pulse`; servers use it too) | 320, 248 | 641, 485 | 641, 485 |
| Parts of `group`, `session`, `tail` and `error`, by reading | about 130 | about 110 | about 110 |
| **Rust** | **1,090** | **2,520** | **2,530** |
| TypeScript: choosing ways (`router.ts`; now `routing/`) | 236, 189 | 575, 439 | 579, 436 |
| Carrying that out (`dispatcher`, `router`, `exchange`, `errands`) | in the above | 472, 383 | 481, 391 |
| Choosing replicas (`link`, `replica-call`, `timing`) | 255, 196 | 397, 307 | 397, 307 |
| **TypeScript** | **491** | **1,444** | **1,457** |

The second design has 12 events where the first had 16, and one decision fewer. Four events about a call became one. A tail no longer times a home's
"down": its spot checks are requests, which are held and probe as often. That paid for the second call, and no more. **The aim of less code is missed.**

- Part of the excess is the form. Ways that were branches of a `select!` are now data, with an event, a decision and code on both sides of each.
- The rest is rules that 0.2.0 lacked, each with a test: probing before leaving, the grace after a probe, checking the home, signatures for a home
  that is cut off, closing connections, time earned by bytes, and one source at a time.

A third design was weighed and not built. With two calls, a request could be its own probe and its own check, which leaves only searches and signatures as errands.
But a held request would then be answered direct, so an authority that wakes would get whole joins and their tails from the crowd that the grace keeps away.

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

### Connections at a paused authority

`blackout-small.toml`, with the lab counting its clients' connections apart. One run each. Both were void, since the machine was busy, so only the split is of use.

| At the fullest replica | Before the pause | 2 s into it | At its end |
|---|---|---|---|
| `0a8178e`: all clients + other servers | 34 + 179 | 141 + 216 | 157 + 392 |
| With servers that reset what they give up: own users + other clients + servers | 46 + 0 + 223 | 65 + 71 + 225 | 95 + 41 + 214 |

- A server's own users find their home silent, and wait at all three replicas. Waiting at two in turn would save a third of them, at the price of a handshake every few seconds from each.
- Other clients hold none before the pause. They come for 2 s each: three from each home to fetch a signature, and later the probes of held requests.
- So clients that are not the server's own are a fifth of the peak at most. Second sources are never the authority.

In `fanout.toml` it is the design, by reading. The largest of 100 homes has an eighth of 100,000 tails, and when it dies each goes direct to one replica:
4,100 at each. The second has 7,000 tails, and its machine was at 95% of its cores. If it falls silent too, that makes 6,500. The rest of the 9,841 was not traced.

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

## Gaps

In `lanternfall.toml` reconnects had a p99 of 4,135 ms, which was put down to the killed leader. In a copy with 30 servers and as long a backlog, the slow ones were members
who return. Their snapshots took 0.1 s and their gaps, of 1.4 MB at the median and 5 MB at p99, took the rest: up to nine pages, one after the other.

Pages could not simply be asked for together. Each answer has a head of its own, and two heads that nothing links cost another read. So a page of a gap is now
checked against the snapshot's head, which fixes every commit in it, and its own head is not kept. That went too far, as the independent check showed: a purge past the snapshot's head is
proven only under the answer's, so such a head is kept after all.

| | One at a time | 12 at once |
|---|---|---|
| 12,300 commits in three streams, 80 ms away, simulated | 436 ms | 89 ms |
| The copy's 600 returns: p50, p90, p99, one run each on a busy machine | 389, 1,503, 3,626 ms | 240, 614, 2,853 ms |
| Those of its first 39 s, which hold the kill | 445, 1,760, 3,626 ms | 192, 364, 589 ms |

`lanternfall.toml` then had a p99 of **1,951 ms, which misses its 600** (`b47d1f3`, one run). Of the records of 63 of its 90 machines:

| ms | Count | p50 | p90 | p99 |
|---|---|---|---|---|
| All returns | 4,478 | 255 | 583 | 1,836 |
| Those of the ten seconds from 50 s, while the leader that was killed at 48 s was away | 396 | 461 | 1,859 | 4,865 |
| Those of each other ten seconds | about 370 | 166 to 303 | 365 to 579 | 653 to 1,536 |
| Those at the largest home, which has most pages already | 419 | 187 | 346 | 538 |
| Tails that a fault stalled | 1,815 | 675 | 906 | 2,322 |

So the kill does matter now. Two replicas carry the pages of three, and a stalled tail waits out the pause in writes, of 401 ms, and then its home's catching up. With no fault, the size of a gap
would still miss the budget: by the scenario's rates, a late returner in the busiest circle lacks some 60,000 commits, or 11 MB, which a small home must fetch.

In the copy, all returns of over a second with 12 at once began between 40 and 46 s, when snapshots were slow too. That was not traced.

The number under way first followed the link's measured pace. That was wrong: an answer that waited at the home gives no pace, so a phone at 150 kbit/s asked for all
its pages at once, and all missed their limit. Now the first page that takes 3 s ends those that have not come, which wasted 1% of the bytes in that test.

After the minute's pause of `blackout-long.toml` on 90 machines, clients' connections at each replica rose from 500 to 1,620, from 16 to 32 s after it woke. A held request
goes direct after 17 s. By that timing and by reading, returning members waited at their homes for pages, a probe of the live lane was answered, and each then fetched alone what its home would have shared.
No probe can tell that queue from a home that lies. Staying with any home that had lately answered would let a liar hold a page for good. So a gap's page has a longer time limit. Three times the usual let a liar hold a session for
47 s, and seed 389 of the simulation, which allows 30, failed. It is now half as long again: the home has 23 to 26 s, and a return that waits longer for one page has all but missed its 30 s anyway.
With three time limits, and the authority's cheaper pages, that scenario held every gate (`210ffc6`, one run). Clients had at most 600 of a replica's 1,773 connections.

`recover_s` was 37 in that run for another reason. Commits had a p99 over their calm budget of 150 ms before the faults too, so the run seldom counted as calm.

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
- A member who left and came back while they read a roster could be told that the authority had lied. The replay began at their new floor, and so missed a change of policy.
  Found by seed 209 of the simulation. They now get `NoAccess`, as an export does.
