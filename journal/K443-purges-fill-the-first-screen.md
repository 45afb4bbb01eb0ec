# K443: purges fill the first screen

**Open.** The expected failure is in `crates/server/tests/known/governance.rs`. Nothing is lost.

A first screen skips no purge or retraction, and a screen of 50 ends once it has 114 slots that are no messages. After `clear-raid` or `retract --all`, a newcomer to a stream with full history may see no message, until others have written.

A `clear-raid` took 13,000 messages that lay between as many honest ones. A direct `join` then moved 222,846 bytes over loopback, against 28,546 just before, since a purge of 256 ranges has 4 KiB.

A screen needs only the purges of the slots that it shows. But a reader cannot tell what a skip has left out, and a window that passes over purges needs another bound on its search.
