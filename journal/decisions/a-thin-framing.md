# A thin framing for users

**Problem.** An open tail took 43 KiB at a home, most of it buffers of `h2` that no setting shrinks. A delivery took 25 µs, of which HTTP/2 and TLS were 11.

| Option | Verdict |
|---|---|
| One framing for all pinned connections | Not built. Servers have few connections, their pools rest on `h2`, and other releases and outside checks need HTTP/2 anyway. |
| A connection for each tail, with no framing | Not built. A write would need a second handshake. |
| **Frames with a head of eight bytes, chosen by ALPN, for users** | Built. HTTP/2 stays for servers, browsers and Node. |

`transport_costs`, with and without `HTTP2=1`, side by side on a very busy AMD EPYC, which makes every time too long. One run each, but three for the memory.

| | HTTP/2: server; client | Thin: server; client |
|---|---|---|
| A connection with one open call, kB | 31.6; 31.6 | 12.7; 13.2 |
| A frame to each of 5,000 connections, µs | 23.8; 18.2 | 19.4; 13.4 |
| A new connection and a request, 64 at a time, µs | 246; 298 | 163; 210 |
| A page of 300 kB, µs | 100; 224 | 81; 197 |

So the memory is met, and a connection costs a third less. **A delivery of 8 µs is missed.** The same frame takes 3.7 to 5 µs when a thousand tails share one HTTP/2 connection, so what remains is
the write, the waking and the cold state of each socket, and no framing removes those. Sending less often would.

## The client's memory

Sampled allocations of 2,000 of the lab's clients with light tails, after the thin framing. They held 104 kB each, and had made 1,700 allocations.

| kB | What | Now |
|---|---|---|
| 15 | The last entries seen, in a hash map and a queue. At its 1,000 entries, over 200 kB. | A ring of short digests: 34 bytes each |
| 15 | The snapshot's settings | Kept: the session hands them out |
| 12 | Maps with one large value, and room for eleven | Boxed |
| 12 | The lab's own watcher | Its future no longer holds it three times |
| 5 | An idle tail's ping, before it is needed | Made when it is |
| 5 | The read buffer of rustls | Kept |

With delays between sites, each of the lab's clients also had two read buffers of 64 KiB. They now read onto the stack.

## A join's time in the client: not halved

The profile is flat. Of the lab's samples, the allocator has 9%, `memmove` 5%, SHA-256 4% and the kernel 20%. By callers, in a profile that itself overloaded the run, verifying the snapshot has 21%, the chain 5% and the lab's count of sockets 11%.
`getrandom` is under 1%, so it stays: a generator in the process would keep state from which erased keys could be made again. Signing is about 3%, so fewer signatures would not halve it either.
One eighth of the allocations were a copy of the settings for their digest, which is gone.

## Build flags

curve25519-dalek 5.1 builds its AVX-512 code only for a `--cfg` or for target features, and a library can set neither for its dependencies. The other way is a fork of that crate, which was not made.
It would bring a batch's signatures from [17.6 to 11.6 µs each](speed-of-the-rush.md), on such processors alone.
