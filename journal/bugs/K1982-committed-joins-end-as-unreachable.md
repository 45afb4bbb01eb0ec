# K1982: committed joins end as unreachable

**No bug: the joins' time ran out in a starved client.** Seen once, in `npm run promises -- faults --seed 21` at `d4c57eb7`, on a machine at a load of about 100.
The story piles 1,600 TypeScript joins on one replica while it has no quorum for 1.5 s. 119 ended with `Unreachable: the server declined: Unavailable`, after two such answers. Each of them had been committed, once.

**Traced,** by that story alone with times in it, at a load of about 130. One thread signs, sends and verifies all 1,600, and was busy all the time.

| | |
|---|---|
| The story's pause of 1.5 s | Lasted 9 to 15 s, since its timer waited behind the signing. So `Unavailable` was true. |
| The last join | Ended after 20 to 24 s, in three runs with no failure. The limit is 20 s. |
| With the thread held until 23 s, once the first had ended | 1,088 failed with the same words, and each was committed once. |

Their answers were waiting to be read. [A join whose time runs out may have been committed](../../docs/promises.md#waiting-and-overload), and repeating it is harmless, so `Unreachable` is what the manual says.
To stop the limit while the client is busy would let a call outlast the time that its application gave it.
