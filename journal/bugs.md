# Bugs found, and how

One line for each: the fault, then how it was found.

- A connection that reached the backlog before the server began to accept kept Nagle's delay for life, which added 40 ms to every commit. Found by the log's latency figures, and again in the demo's timings.
- A server that took no handoffs also refused to renew a tenure key of its own. Found by running the operator's procedure on the default config.
