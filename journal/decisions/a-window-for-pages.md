# A window for pages

**Problem.** Sixteen connections of pages on a link of 10 Mbit/s took a join from 55 ms to 787 ([K53](../bugs/K53-one-user-stalled-other-groups.md)).

**Design.** All of a process's pages share one `BulkWindow`, which is the copy's. A fragment counts for one smoothed round trip of its own connection, as the kernel tells it.
Waiting for real acknowledgements would need polling, would miss pieces that go by stripes, and would let a reader who stalls keep a place. The sign of a full link is the
shortest queue that any connection has met in a round. With a median, a crowd of slow or lying readers could throttle everyone.

| Step, all in simulated time | Outcome |
|---|---|
| Pace the history lane | 806 ms. The test asks for pages on the live lane, as a browser must. The handler now says what is a page. |
| The copy's rule: shrink only if a larger window brought no higher rate | 488 ms. A rate that is worked out from round trips rises with the window until the sockets are full. |
| Shrink on delay alone | 132 ms |
| A floor of 24 KiB, and live answers count | Under the test's 110 ms |
| Forty readers at 100 kbit/s beside two quick ones, on 50 Mbit/s | **0.6 Mbit/s.** Most rounds held only slow readers. |
| Rounds that last until every waiter has had a turn | The same, and joins took 818 ms: the window doubled many times within a round. |
| Turns by the magnitude of the queue, six fragments in a round, and no fragment over a sixteenth of the window | 49.6 Mbit/s, once the simulated link counted a piece only at its slowest hop |

| `testhost/tests/pages.rs` | Pages' share of the link | An answer of 60 kB: calm; ten beside pages, ms |
|---|---|---|
| 10 Mbit/s | 95% | 47; 52 to 105 |
| 10 Mbit/s, 80 ms | 93% | 127; 130 to 228 |
| 20 Mbit/s, 20 ms | 95% | 43; 47 to 136 |

**Not shown.** It was not measured on a real full link, or under a quota on processor time. At 100 Mbit/s, where the simulated link gives each connection a queue of its own and the delay stays
under 25 ms, an earlier step left a join at four times its calm time. By the rule, a lone reader whose own path queues for over 25 ms gets only 24 KiB in each round trip.
