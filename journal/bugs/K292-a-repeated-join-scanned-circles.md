# K292: a repeated join scanned whole circles

**Fixed.** New in 0.4.0. Found under load by a model, which measured a median join of 5 to 11 s where it was 6 ms, with 60,000 members, four large circles and 130 repeated joins a second.
Other groups on the log waited as long. A join that times out is repeated, so an overload did not end.

**Cause.** An entry above its author's role made the sequencer look for the circle's heir, in case an earlier release had left it with no owner. That walked the roster, on the log's one applier. A member's `Join` is such an entry.

| Option | What it leaves |
|---|---|
| Do not look after a `Join`, `Accept` or `Decline` | A scan for any member's refused `Kick`. It also changes how old logs replay. |
| An index of the circles with no owner | Two scans, the sequencer's and the fold's, whenever an owner leaves. Two keys can repeat that at will: pass the circle on, leave, join again. |
| **Each branch of the roster's trie keeps the highest rank below it** | No scan. The heir is one descent. |

The last needs no index beside the state, so loading, importing and the fold all get it, and `heir` gives what it gave before. A branch grows by 8 bytes, from 80 to 88, and no hash covers them.

With the fix, one run of that load gave a median join of 9 ms and other groups' commits a p99 of 16 ms, in a debug build on a busy machine.

**The other loops on the applier**, by reading. None grows with a roster.

| Loop | Bound |
|---|---|
| A stream's invites, at its upgrade | Once for each stream |
| The author's circles, for the room of rows or a removal | 1,024 |
| The pairs of one request's joins | 256 entries |
| Expired refusals and retries | Each is dropped once |
| The group's streams, at a release or an activation | Once for each handoff |
| The log's groups, when a target accepts a copy or after a loss | Once for each order, or loss |

**Tests.** `no_entry_walks_a_map_whether_it_is_committed_or_refused`, in `crates/replica/src/costs/requests.rs`, counts the rows that are walked. The other tests of cost count allocations, and a scan makes almost none, which is how they missed it.
`the_highest_row_is_the_one_that_a_scan_finds` holds the descent to the scan.
