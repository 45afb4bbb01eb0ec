# K52: One user fills a server's memory

**Open. No fix has been tried.** Found by a model that read the manual, and in other ways by the tester of greedy callers, a model, with
their scripts `stress/08`, `stress/12` and `stress/13`.

## How it shows

Replicas that are told that they have 16 MiB of memory let four keys from one link make 4,000 circles. By the measure that refuses handoffs
those take 27 MiB. A home that is told that it has 8 MiB keeps 12,288 records of one user's made-up chains, also after a restart, which
count 12 MiB. The tests ask for a refusal, and run no process out of memory.

## Cause

Only a handoff's copy is booked against the memory. Nothing counts a group that grows where it is, the chains in the directory, unread small
snapshots, or an authority's unfinished frames at a home.

## Expected failures

- `a_group_cannot_grow_past_its_servers_memory`, in `crates/server/tests/known/greedy_users.rs`
- `one_users_chains_cannot_outgrow_their_homes_memory`, in `crates/server/tests/known/greedy_users.rs`

No test shows the last two.
