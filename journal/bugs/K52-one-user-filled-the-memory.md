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

## What is stored

**How it showed.** Only a handoff's copy was booked against the memory. Replicas that were told of 16 MiB took 4,000 circles from four keys, 27 MiB by the
measure that refuses handoffs. A home with 8 MiB filed 12,288 records of made-up chains (`12`), and loaded them again at each start.

**Fix.** Whatever is stored is booked at the proposer, against the footprint that copies already went by. No format changes, and old logs replay as they ran.
[Limits](../../docs/reference/limits.md#memory) has the figures.

| Option for groups | Verdict |
|---|---|
| A quota for each member | Keys cost nothing, so it bounds nothing. Divided by the roster's size, it would refuse a moderator's 250 circles in a large group. |
| One limit for the server | The group that fills it stops all others. |
| An equal share for each group | One large group among thousands of small ones is the normal case. |
| **A group must leave free a part of what it holds** | Chosen. It needs no state, refuses the largest first, and gives a lone group most of the room. |

Rows stop before messages, so a full group can still talk. Messages must stop too, since a last block makes a circle five times its size.
A ban was first let through as a removal, but a member can ban 65,536 made-up keys from their own circles. So were removals that are sent
only to be refused, of which 1,024 are remembered for each key.

The first version could stop a group for good. Expired retries and refusals are forgotten only as later ones come, and a large last block only at a checkpoint, so a
group that a burst had filled never got its room back. Each replica now has `Sweep` free them in groups that it refuses. That changes no outcome.

| Option for chains | Verdict |
|---|---|
| Drop the least used | Absent members, `founded_by` and `has_activated` rest on them. |
| Charge the user who brought the group | Anyone can extend a chain with `Witness`. And a user who spent their allowance would freeze the chain of an honest group that they had brought. |
| One budget | One user's long chains would keep every later group out, for good. |
| **A budget for each of three lengths, and a queue in memory for the rest** | Chosen. The oldest in the queue goes first, so whoever fills it costs others only a lookup. |

**Tests**, each seen to fail without the fix: the seven of `crates/server/tests/server/growth.rs`. `the_footprint_covers_chains` in `replica` holds the count against the allocator's.

**Script.** `12` passes, with and without its control.

**Cost.** A group stops growing at 3/8 of the memory, where it used to grow until the process died. Each write takes two more locks, which was not measured.
Like a full disk, the refusal shows that the group and its server hold much, hidden circles included. It does not show which, or how much.

**What remains**, by reading.
- A group that is larger than the greedy one is refused before it. While one group holds over a quarter of the memory, the server takes no handoffs.
- Once a user has filled the room for chains of over 64 records, honest ones of that length are kept only in memory there.
- Someone who may found groups can leave a long chain behind with each that they hand away.
- A thin answer that waits for its batches is held as decoded.

## A target's long answers

A source took frames of 48 MiB on every call to a handoff's target or a standby: each ping, piece and fragment. Only an acceptance, which lists the streams, can honestly be long.

**Fix.** The others are held to an errand's 512 KiB. The longest honest one has 1,024 numbers, so it costs nothing.

**Test.** `a_source_reads_no_long_answer_to_a_ping_or_a_piece_of_its_copy`, in `bounded/greed.rs`. Before, the source went on reading 95 answers that announced 41 MiB each.

An offer's answer could still be 48 MiB: a source that was told of 32 MiB of memory read 40 of one. It now has 512 KiB and 1/128 of the memory, which lists more streams than that memory holds.
The expected failure now passes, in `crates/server/tests/server/bounded/mock_servers.rs`.

**Still open,** and with no test: the list above. A chain that finds no room costs a lookup after a restart, and no answer is wrong.
