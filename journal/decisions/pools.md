# Pools of connections

**Problem.** Every figure so far was taken with packets of 60,000 bytes, no loss and BBR. With 1,500 bytes, 80 ms, one packet in a
thousand lost and CUBIC, `long-haul.toml` left 725 of 7,416 joins unfinished, its calm p99 was 6.5 s, and the handoff never ended. CUBIC
takes each loss for congestion, which holds one connection to about 0.7 MB/s, and a large home needs over three times that on its trunk.

## Options

| Option | Verdict |
|---|---|
| Ask for BBR | Stock Linux refuses it to an unprivileged process. A copy asks, and nothing depends on the answer. |
| QUIC | In an earlier stand-alone trial its CUBIC collapsed as TCP's does, and its BBR sent 1.5 to 1.8 bytes for each delivered. Not tried again. |
| One byte stream over several connections, under HTTP/2 | Not built. A loss on any connection would hold up every call. |
| Our own multiplexer, in which the sender deals every message both ways | Not built. It would have the best waits, and would replace HTTP/2's windows, cancellation and limits with code of ours. |
| The trunk numbers and deals its own flushes | Not built. Pages and large first screens would each have needed the same again. |
| **Calls go by the least busy connection, and a reply with a backlog is cut into pieces** | Chosen. It lies wholly in `net`, so no caller changed. Each piece rides an ordinary HTTP/2 stream, which gives it a window and an end. |

A request's body still travels on one connection. So a copy cuts its own requests.

## Who knows of a backlog

Only the sender's kernel does. A caller cannot tell an answer that waits in TCP from one that waits for the log, and must not grow on the
second. So the sender asks `TCP_INFO` how much its congestion window would send now, gives each piece to the first stream with room, and
sets a flag when none has any. The flag arrives inside the data, so a silent peer cannot cause a connection. For an upload the caller asks its
own kernel, and acts only when the answer has come. A full socket was the first idea for the signal. But the kernel takes 64 kB more after
the window is full, which is over a round trip's worth at this loss.

## When to grow

One more connection in eight adds 12%, which CUBIC's own swings hide, so a pool doubles. A doubling must raise the rate by a quarter over four
round trips. Two things were added to that.

- The rate to beat falls to the least seen under a backlog since. Otherwise a path whose loss rose would never be tried again. Found on paper.
- That made a narrow path's noise into growth. At 1 Mbit/s the pool reached eight, small calls took up to 10 s, and one starved connection
  was taken for dead, which broke the reply. Now a pool does not double while each connection carries under half a first window a round
  trip, and a connection is given ten times as long while others to that peer are moving.

A rule on the queueing delay alone was considered, since it needs no memory. It would never grow behind someone else's queue, where a
larger share is just what a large home needs.

`link_rate` in `crates/net/examples`, over 80 ms with CUBIC, one run of 20 s each on a busy machine. It reads one endless reply, and asks for
4 kB ten times a second on the same link.

| Path | MB/s in the last five seconds | Connections | Small calls: median, longest, ms |
|---|---|---|---|
| 0.1% loss | 10.5 to 14.4 | 18, after 5 s | 82, 496 |
| 1% loss | 2.5 to 3.9 | 18, after 4 s | 81, 568 |
| 100 Mbit/s (before the second addition) | 11.7 to 12.2 | 6 | 90, 165 |
| 3 Mbit/s, 0.1% | 0.28 to 0.36, and the small calls' 0.04 | 6 | 153, 1,416 |
| 1 Mbit/s | 0.08, and the small calls' 0.04 | 4 | 255, 3,781 |

With no loss and no limit it settled at 12.6 MB/s on six connections, which is one stream's window of 1 MiB, as before. Why the others added
nothing was not traced.

## What the pool gains by itself

`long-haul.toml`, seed 31, one run each on a busy machine, with no other change.

| | Before, at 0.1% | With the pool, at 0.1% | At 1% |
|---|---|---|---|
| Joins unfinished | 725 | 0 | 0 |
| Calm join p99, ms | 6,489 | 202 | 717 |
| Commit p99; tail lag p99, ms | 7,277; 77,041 | 168; 126 | 576; 384 |
| Handoff, s | never | 37 | never |

On 90 machines `avalanche.toml` had a join p99 of 546 ms over the rush, where it had been 40 s. That run is void: four machines' records were
not collected. Its copy did not end either.

## What held an authority's connections

With 400 homes a replica may have 1,500. It had 1,585 to 3,008. Sockets listed by peer and by port showed four holders to mend.

| Holder | How it showed | Mend |
|---|---|---|
| Dials that were given up | During a pause a replica gained 20 sockets a second from 80 homes. Its kernel keeps a closed connection until the process accepts it. | Servers close with a reset. |
| The first doubling, which needed no measurement | In `avalanche.toml`, 200 homes 4 ms away held 460 at a replica. No window limits such a path. | It needs half a first window a round trip on each connection, as later ones did. The window is now the socket's own, since large packets make it 40 times as large. A trunk's first backlog still earns one connection, so that answers pass it. Near homes then held 260. |
| The leader's calls that tell each home of a handoff | 400 of 1,545 sockets were those, idle. Another 230 were the server's own trunks as a home, which were first taken for the same. | They close after about a second, where it was 600. A first try at 20 s could not lower the peak. Closing after each call would cost a server that retires 400 groups a handshake for each group and home. |
| Users who left their homes | Up to 1,620 after a pause of 60 s | [Shared pages](shared-pages.md) |

In `blackout-long.toml` the busiest replica still held **1,773**, where it had held 3,008. About 800 were homes' (400 first connections, and a stripe and one
for pages from each of its 133 trunks), 230 the server's own trunks, and up to 600 users', many of them its own. `lanternfall.toml` held 1,003.

A cap at the authority on further connections was considered. It would give them to whoever came first, and was not built.

`long-haul.toml`, on quiet machines of eight cores, two seeds. The second build also has other changes, so this shows only that nothing was lost.

| | At 0.1%, before | After | At 1%, before | After |
|---|---|---|---|---|
| Calm join p99, ms | void, 234 | 308, 239 | 343, 315 | 291, 296 |
| Tail lag p99, ms | void, 122 | 129, 118 | 219, 197 | 193, 191 |

## Warming

The first version gave the link to a successor as many connections as the link to the old authority had. The p99 around the switch stayed
at 575 ms, and every slow join was of a home that had been *near* the old authority. One connection had been enough there, and fifteen answers
then queued in one slow start. A link is now warmed by the bytes that three of its own round trips would pile up. A second miss was that two
of a home's three replicas have no link to the old authority at all, so what a fellow replica passes on counts too.

## A firewall that forgets

The history lane waited ten times as long for a sign of life, because a healthy peer's threads for pages may be starved. But a starved process's
kernel still acknowledges, and a forgotten connection's does not. The longer wait now applies only while all that was sent has been acknowledged.
With a home's idle connection for pages sent into a void, `history` took 15.6 and 15.2 s before, and 4.4, 4.4 and 4.2 s after. That is still far
from the 0.1 s that the link allows. TCP keepalives after 20 s should keep a firewall from forgetting in the first place, which was not tested.

Those 4.3 s were the 3 s that any silent connection is given, and a ping. A read can be sent twice, so it need not wait for a verdict. Measured at the
transport, over 80 ms, through a relay of packets that forgets a flow after 2 s. A warm connection takes 81 ms.

| Design | A read after the firewall forgot | After an idle spell with no firewall |
|---|---|---|
| Send it again on a new connection, once nothing has been acknowledged for a round-trip timeout. Kept. | 431, 436, 452 ms; 693 to 2,522 with the machine overloaded | 81 ms |
| Keep no idle connection for pages. Not built: this is the time of a first call. | 253 ms | 253 ms |

A new connection is the least that such a link allows, so the first is 1.75 times that, and **misses the target of 1.5**. The second would meet it by making
the common case three times as slow. The first version looked only once, and its test hung in two runs of six, presumably when a byte of the last
answer came late.

## Connections that strangers cannot take

At the limit the newcomer was closed, whoever it was, and the places kept for servers went to anyone who made a key. Now the longest idle
connection that may be a stranger's is closed. Whether a key has standing takes a look at every group, so it is asked only about a connection
that is about to be closed. A user may replace only an idle user: if users could undo each other's handshakes, a crowd at the limit would
finish none. The price is that strangers who hold calls open keep new direct users out for as long as they stay.
