# A lab that adds no load, and hides none

**Problem.** `long-tail.toml` on 1,000 machines reported 24,884 missing commits. None was shown to be lost: the lab had
swamped the server itself, and then could not read it. Reading the lab for more of that kind found errors in both
directions. The figures of earlier runs are in [many-machines.md](many-machines.md#runs-of-the-second-release).

## How a machine learns of a handoff

Each machine watched each handoff with a client of its own. For 400 groups on 1,000 machines that is up to 400,000 clients
polling a server that is trying to retire. Its replicas held 15,453 connections, and no handoff ended afterwards.

| Option | Verdict |
|---|---|
| Ask a home in place of the authority | It was the earlier mend. It needs a member who is online on that machine, which a small group seldom has. |
| One client for each machine | Not tried: still 1,000 connections that no scenario asks for, counted in `authority_connections`. |
| Gossip one bit for each handoff | Not tried: links and stored state need the new records too. |
| The orderer sends a datagram to every machine | Not tried: 400,000 datagrams, most over cold tunnels, with no repair of a loss. |
| Gossip the records and the time, by the beacon | Chosen. |

Each trade carries a bit for each item known, and the answer carries up to 16 KiB of what the other lacks. Word takes up to
four rounds of 250 ms, much as the polling did. It carries the time at which the handoff ended, so a fault that follows one
is now timed alike on every machine. Each machine still verifies the records.

## Unread is not lost

A stream that could not be read made each of its commits "not there". Those are now counted as `unread`. The authority is
restarted on its disks, which the same gossip asks for, and read again. Reading the disks through the store's own code
would have needed no restart, but would judge by a server's files in place of a client's verified reads.

A second reading that succeeds must not pass the run, or the gate would have become easier. So each stream that needed it is
one violation. In the test, with all three replicas killed after 200 commits, 3 of 203 checks fail. Without the restart all 203 do.

## A federation like a real one

| Was | Effect | Now |
|---|---|---|
| Clients had time limits of 30 days. | Whatever a client does as its limit nears never happened. | Defaults. The user repeats a call that gave up, so the load does not fall. |
| With any lasting fault in a scenario, every member got a new hint every 2 s. So did every slow join. | Up to 16 servers to dial in each search | Only the misled, and those whose chain stays behind |
| Links had one hint, and authorities no cards. | No handoff told the homes of a quiet group. | Links as `invite` makes them, and every home's card |
| On many machines, returning members had no heads. | They fetched no gap. | Heads are read from the servers during setup. |
| A return went to a machine by its serial number. | One that played nobody in that group dropped it, with a note. | It goes to a member's machine. |
| An overload went to homes as a bare `Submit`. | Homes answered "unknown group". In the test 59 of 200 commits landed. | It is wrapped as a client would, and such an answer voids the run. |

A commit's id covers all before it, so a machine that has not signed a stream cannot know a head. Gossiping them would be
about 2 MB for `long-tail.toml`. Reading them is one page for most streams, and one machine now takes the same path, which
removed the bookkeeping of heads from the builder. The price is that those pages are warm at the authority.

A dead or lying link keeps its single hint. With three honest homes beside it, it would test nothing.

A wrong guess: a scenario in which a quiet group leaves a server that is then switched off would fail without the cards.
It passes, because a link's homes and the owner's client are a second way. The test looks for a card in the starting state.

## Tail lag

The lab reads tails at low priority, so that a join does not queue behind other people's tails. In `stampede.toml` that
starved the readers, and their lag of a second was reported as the servers'. Readers at normal priority saw 84 to 107 ms.
Raising all would slow the joins again. So the sample is now as few as one reader in eight, at normal priority, with that many
times the deliveries of each. A run with few deliveries has all its readers at normal priority, which is harder on its
joins than before. Stalls of the other readers still count in `reconnect_p99_ms`, and gaps in the gate.

The sample is sized by the scheduled commits alone, because only their deliveries give a lag. Tails deliver joins too, so in `stampede.toml` one reader in two gets normal priority for
forty times the work that was counted, and the run is void on 32 Zen 3 cores. Counting the joins (`2f21db2`) eases the scenario and leaves about 22,000 lags, so it was not kept.
[It was measured](fan-out.md#the-stampedes-beside-the-release): two runs of three were then void by the next rule. Timing the joins' deliveries as well would keep the sample's size, and was not built.

A slow handoff could also switch after the rush and score well, as three runs of `stampede.toml` once did. That is now void.
Comparing the rate of joins at the order and at the switch would void `lanternfall.toml`, whose rush thins by design. So the
rule asks only that each block of joins is still under way.

## Two mistakes that the routers brought out

The lab watches a client from beneath, by wrapping its `Net`. Both mistakes were there, and both spoiled a run on 90 machines.

- The wrapper passed on only `call`. The new `close` and `progress` have defaults that do nothing, so a client in the lab kept
  sockets that a user would close, and took a slow answer for silence. A lint now refuses a wrapper that leaves a method out.
- A resume was timed from the first `Open` since the last snapshot. The router checks its home with an `Open` that has no
  tail, so a tail that went home a minute later was charged that minute: 4,637 false violations in `long-tail.toml`. The sign was
  that those tails had delivered in the meantime. Leaving out such checks alone would hide a client that waits before it asks
  again, so the clock also starts when a client lets go of its tail.

## Slow phones

`slow-phones.toml` missed 31 deadlines before the router, and 25 to 31 with it. A log of each slow client's calls showed why.
A stall of 5 s ends a busy tail. The request for a new one then gets no byte for up to 19 s, behind what the server's kernel still
holds of the old tail. Meanwhile it is sent to the other replicas too, and each answer has 80 to 100 kB of gap, on a link that
carries 12 kB a second.

These are one run each of only the slow fifth of its users, on a busy machine.

| Change | Missed deadlines |
|---|---|
| None | 11 |
| Users' sockets keep their backlog out of the kernel | 6 |
| That, and 16 slots of each gap with the snapshot in place of 128 | 0 |

Closing the silent tail's connection as well gained nothing: 12 with it and 12 without, before the second mistake above was mended.

The client now keeps a silent tail until another way has answered, and asks for as much of a gap as its link carries. The
whole scenario missed 6 deadlines at commit `e2c778e`, and none at `2c901fe`, in one run each.

## The small blackout

`blackout-small.toml` ran three times at commit `e2c778e`, on 32 idle cores. Every gate held and no run was void.

| | Budget | Measured |
|---|---|---|
| Join p99 around the switch, ms | 400 | 296 to 357 |
| Amplification | 2 | 1.12 to 1.17 |
| Connections | 400 | **683 to 691** |
| Commit p99, ms | 150 | **265 to 271** |
| Reconnect p99, ms | 3,000 | **3,092 to 6,097** |
| Back within the calm budgets, s | 5 | **14 to 30** |

The misses were not traced. The run takes 17 cores on average, and the generator was once 81 ms late of the 100 allowed.
Beside other builds it fell behind from its first seconds, long before the pause, and never caught up.

## Real packets

`run` delays bytes above TCP, so a lost packet cost one round trip and never shrank a window. That hid the worst fault of the
second release: one packet in a thousand lost, and a handoff never ended.

| Option | Verdict |
|---|---|
| netem on a veth pair | The kernel at hand has none, and a test that needs it would be skipped there. |
| Model congestion control in the lab's relay | Not tried: it would test the model. |
| A namespace for each host, as `scripts/narrow-links` has | Not tried: the traffic within sites would cross the relay too, and that is six times the far traffic in `long-haul.toml`. The script stays, since it limits one replica's packets. |
| A namespace for each site, and a relay between TUN devices | Chosen. |

A namespace belongs to a thread, so each site is a thread that starts its hosts. Nothing has a name, and nothing is left
when the lab is killed. `tun-rs` and `nix` added 15 crates and changed the features of `libc` for the whole
workspace. `tun-tap` adds one.

Set to lose 1% and 0.1%, the far connections retransmitted 1.17% and 0.088%. On a busy machine loopback showed 0.1% as well,
with nothing dropped on purpose, so the figure is not the path's loss alone. The report's table of paths found a mistake at
once: connections to the clients' address had BBR, since an address gets a route of its own, without the lock.
