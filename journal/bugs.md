# Bugs found, and how

One line for each: the fault, then how it was found.

- A connection that reached the backlog before the server began to accept kept Nagle's delay for life, which added 40 ms to every commit. Found by the log's latency figures, and again in the demo's timings.
