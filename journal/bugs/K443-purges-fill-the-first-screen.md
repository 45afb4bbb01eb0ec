# K443: purges fill the first screen

**Closed.** A page that goes backwards now skips purges with proof, and brings only those of its own slots. The tests are in `crates/server/tests/server/skips.rs`.

A first screen skips no purge or retraction, and a screen of 50 ends once it has 114 slots that are no messages. After `clear-raid` or `retract --all`, a newcomer to a stream with full history may see no message, until others have written.

A `clear-raid` took 13,000 messages that lay between as many honest ones. A direct `join` then moved 222,846 bytes over loopback, against 28,546 just before, since a purge of 256 ranges has 4 KiB.

A screen needs only the purges of the slots that it shows. But a reader cannot tell what a skip has left out, and a window that passes over purges needs another bound on its search.

## The mend

Both needs are met by one count. A header's `messages` has 24 bits that no stream can reach, and a purge of format 3 now counts there too. A skip whose two counts rise alike hides no message, and
the search over the blocks' openings compares their difference. So any run of purges costs one skip with a header, and a few block reads.

| Weighed on paper | Why not |
|---|---|
| A larger bound | The join still pays for every purge |
| Purges as headers without their entries | 70 bytes each, without end |
| The authority's signed word that it skipped only purges | Censorship could pass for a purge |
| A new field in headers and openings | Stored blocks and both clients' saved state hold those |
| Sending a needed purge in its place | Skips would then depend on the window, so neither the authority nor a home could keep them. It comes with its own proof instead, of about 1 kB. |

A home keeps the skips of each direction apart. A member who left and returns may hold what a skipped purge takes, so that one reads the gap.

Purges of earlier formats cannot be skipped. They no longer end a screen, and no more can be made. A withheld message still counts as one of a screen's 50, as an expired one must.

**Nearly missed.** A later full session leaves out the purges that a light one is taken to have delivered. So a screen moves both positions of the cursor past the purges that it skips.
