# K52: one user filled a server's memory

**Found by** the tester of bad and greedy callers, a model, with the scripts `stress/08`, `12` and `13`.

**Snapshots that are not read** (`08`) are mended with [what a stranger made a server hold](K14-a-stranger-filled-the-memory.md).

**A mock authority's frames** (`13`). A home read each answer up to 48 MiB, and counted nothing until it was whole. Sixty unfinished ones passed 2 GiB.
- An answer now counts as it arrives, for its user and for all, and that send fails past either limit. The peak was 175 MiB, and 100 MiB in the control.
- A user's first 256 KiB need no shared room. Otherwise six accounts could keep every first screen out of their home.
- A limit for each authority would not do, since a user can name any number of them.
- A server's own errands, which a user or a member can aim at a mock too, take frames of 512 KiB, which hold any chain.
- A frame's buffer grows with what has come, where five bytes used to reserve 48 MiB. That costs a large page one more copy of its start.

Its tests, seen to fail with the limits taken out, are `answers_that_an_authority_never_ends_are_held_only_up_to_a_limit` in `server` and
`an_errands_answer_is_no_larger_than_a_chain` in `link`. The buffer has none.

**Still open**, each with its expected failure in `crates/server/tests/known/greedy_users.rs`: long chains (`12`), and a group that grows where it is.
By reading, a handoff's target can also answer each of its source's calls with 48 MiB, and a thin answer that waits for its batches is held as decoded.

No fix has been tried for those two. Only a handoff's copy is booked against the memory. The tests ask for a refusal, and run no process out of memory.

| Expected failure | What is taken, by the measure that refuses handoffs |
|---|---|
| `a_group_cannot_grow_past_its_servers_memory` | 4,000 circles from four keys, 27 MiB, by replicas that are told that they have 16 |
| `one_users_chains_cannot_outgrow_their_homes_memory` | 12,288 records, 12 MiB, by a home that is told that it has 8. It keeps them over a restart. |
