# The transport

## The problem

Two loads pull in different directions. A join rush opens thousands of connections a second, each
with one long-lived call, so a handshake and an idle connection must be cheap. A home keeps tens of
thousands of calls on one connection to an authority, so a small frame must be cheap and one call
must not hurt the others. Both run over HTTP/2 and TLS 1.3, which Node speaks without a library.

## Gathering writes

The source of `h2` shows that it flushes after every data frame of 256 bytes or more. That is one
TLS record and one system call for each frame, and hyper, which sits on `h2`, inherits it. So the
pinned listener and the client use `h2` directly, over a small driver for rustls (`link.rs`). It
ignores those flushes and sends when the connection has nothing more to do. hyper itself was not
measured; it serves browsers only, who need HTTP/1.1 too.

Four variants, one run each, side by side on a busy machine. Server CPU in µs:

| Variant | Frame to 5,000 tails on one connection | User's request, 64 at a time | Server's request, 64 at a time | Server's request, alone |
|---|---|---|---|---|
| Obey each flush; a task for each call | 13.4 | 30.4 | 31.6 | 57 |
| **Gather; a user's calls inside the connection's task** | 7.0 | 7.1 | 19.8 | 60 |
| Also go to the back of the run queue before sending | 6.3 | 6.9 | 17.9 | 99 |
| Also wait for the runtime to run dry before sending | 7.1 | 7.8 | 13.2 | 101 |

The guess was that yielding before a send would batch much more on a home's connection. It saved at
most 7 µs under load, little more than the spread between runs, and cost a lone request 40 µs on each
side. It was left out. A server's calls keep a task each although that is dearer, because their
signature checks must spread over the cores.

Owning the TLS driver gave three more things:

- The client's last handshake flight waits for the first request. `strace` shows two writes by the
  server for a connection and its first response, and three by the client.
- The server's key is compared before that flight leaves. A wrong server sees only the hello, not
  even the caller's certificate, and all clients can share one rustls configuration.
- rustls reads 4 KiB at a time. The driver reads up to 64 KiB, and keeps no buffer while idle.

## Costs

`cargo run --release -p guildhall-net --example transport_costs`: loopback, two threads a side, an
AMD EPYC VM shared with other work. Frames and requests are 300 bytes. Ranges are over four runs,
and include kernel time. Work done one at a time also pays for waking threads.

| | Server | Client |
|---|---|---|
| New connection and request, 64 at a time | 195–264 µs | 181–356 µs |
| The same, one at a time | 275–561 µs | 356–645 µs |
| The same, kept open, on fresh memory | 364–597 µs | 590–1,163 µs |
| Warm request by a user, 64 at a time | 4–7 µs | 8–20 µs |
| Warm request by a server, 64 at a time | 14–18 µs | 11–24 µs |
| Warm request, one at a time | 39–66 µs | 35–65 µs |
| 300 KB page | 207–331 µs | 173–325 µs |
| One frame to each of 5,000 connections | 17–24 µs | 17–25 µs |
| One frame to each of 5,000 tails on one connection | 6.4–6.6 µs | 4–7 µs |
| One frame of a backlog | 0.3–0.4 µs | 0.3–0.4 µs |
| Memory: idle connection with one open call | 45–46 KB | 47 KB |
| Memory: one more open call | 1.5–1.8 KB | 0.7–1.1 KB |

The memory for a connection is more than was hoped. `h2` and rustls allocate 28 KiB of buffers that
no setting shrinks; the rest was not traced. Kernel socket memory comes on top. A frame to a user is
mostly its system call, so a sender of many tails gains more from sending less often than from
anything here.

## Windows and limits

- A live reply has a window of 1 MiB, which moved 11 MB/s over a simulated 80 ms round trip. History
  and log replies have 16 MiB, which moved 123–149 MB/s. The window is also what an unread reply can
  hold, which is why the live one is not larger.
- The connection's window is the largest that HTTP/2 allows. It takes 2,048 full, unread live
  replies (128 on the history lane) to stall the rest, and the server drops them after 30 s.
- Two defaults of `h2`, found by reading it, would close a home's connection under fair use: 20
  calls cancelled before they were accepted, and 1,024 stream errors in the connection's life. Both
  are raised. A test cancels 30,000 calls at once.
- Anyone can make a key, so a certificate earns wider limits on a connection but no exemption from
  the listener's caps on calls and request bytes. Only the server's own key is exempt. Request bytes
  count as they arrive, so a declared length reserves nothing, and the first 4 KiB of each are free,
  so large requests cannot crowd out joins.
- There is no limit for each source address. One machine can fill the connection cap. The share kept
  for replicas is enforced only after the handshake, so unfinished handshakes can take it for 10 s.

## Telling dead from busy

A deadline on a pong fails on a busy link, where the pong waits behind data. Here any received byte
counts as life, and so does room in a socket that was full. A ping goes out only after a silent
check with calls open. Silence is counted in checks rather than by the clock, so a process that was
itself paused blames nobody. Six checks make 3 to 3.5 s between servers. The history lane waits ten
times as long, because its threads may be starved by design.

## Threads

The lane is named in the TLS hello. After the handshake a history connection moves, socket included,
to a runtime of its own. Its threads run at niceness +10: at +19 they would get about 1.5% of a
contended core by the scheduler's weights, and a handoff's copy or a shared lock would wait on that.

Two traps were designed out. On Linux a new thread inherits its creator's niceness and cannot shed
it, so an fsync requested from a history thread could have started a slow thread in the pool that
commits wait for; such jobs now pass through a live thread. And a live connection first opened by a
history task would have stayed on history threads, so `HttpNet` remembers the runtime that made it.

## Bugs found

- Node 20 connected with ChaCha20, because rustls follows the client's order by default. Found by
  calling the listener from `node:http2`. The server's order now decides.
- On the browser listener, a handler that panicked ended its response as if it were whole. Found by
  reading the code; the response now breaks, and a test checks it.
