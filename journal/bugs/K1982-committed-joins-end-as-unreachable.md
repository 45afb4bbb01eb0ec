# K1982: committed joins end as unreachable

**Open, and not traced.** Seen once, in `npm run promises -- faults --seed 21` at `d4c57eb7`, on a machine at a load of about 100.
The story piles 1,600 TypeScript joins on one replica while it has no quorum for 1.5 s. 119 ended with `Unreachable: the server declined: Unavailable`, after two such answers. Each of them had been committed, once.

A guess: the calls' time limit ran out on the starved machine, and a join whose answers were all `Unavailable` is not called partly done. A later run of 30 s on a later build passed. It has no expected failure.
