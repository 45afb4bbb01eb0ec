# One checker for the simulation and the lab

## The problem

Each had its own record, fold and rules, and each was blind where the other saw. The lab passed planted records
in which someone banned from the group read a circle's later message, a late join was excused by a removal long
after its deadline, a crash was excused by a fault on another server, and nobody read anything. Neither compared
the roots of the roster, the bans or the invites.

## Options

| Option | Verdict |
|---|---|
| The simulation's record, which keeps every commit that each client saw | Not tried: [gigabytes](lab-record.md) in the lab. |
| The lab's record as it was | It would have lost light tails, rosters, roles, retention, chains and the id of each slot. |
| The lab's record, widened | Chosen. |

A run of slots gained the ranges that it skipped, and the sum of its ids, which the checker compares with a prefix
sum. So every id is checked for four more bytes a run. A slot gained its time. Users stay numbers, and
the caller says which key and usual profile a number stands for, so a million joins hold no keys or names.

The fold keeps a trie of leaf hashes for each map, and hashes a branch only when a root is wanted. It has its own
row encodings. It decides whether an invite is live by marking a maker's invites when they lose the right, where
the product compares positions, so the two can disagree.

Time is one number for both. The simulation makes its microseconds strictly increasing, which keeps the order of
events within an instant. Two questions then carry most rules: what was known to be saved before a time, and
after which time a commit must have been made. The second is the latest first sending of any entry up to it. The
simulation had that only for heads, and the lab only for causal pairs.

What needs more than the record stays with its owner and counts in the same verdict: deadlines and crashes in the
lab, and disks, liveness and the adversary's knowledge in the simulation.

## Siblings of the planted records

| Passed before | Now |
|---|---|
| A tail or a first screen asked for after a ban; only pages were held to it | `allowed` |
| A circle that keeps a member through a removal and a rejoin | `allowed` |
| A join by a revoked, expired or used-up invite | `allowed` |
| A snapshot whose circle holds someone who is not in its group, in the lab | `atomic` |
| A purged message shown by a tail opened after the purge, in the simulation | `Withheld` |
| A reconnect excused for good by a removal that a rejoin had undone | `everyone_in` |
| A refused commit excused by its author's later removal | `everyone_in` |
| A late join excused by an overload or a fault beyond the brief that began after its deadline | `everyone_in` |
| A crash hidden by the lab's own kill and restart of that replica | `everyone_in` |
| A fault, a handoff or joins that were never made | void |

A record that lacks reads makes the run void, not failed: it shows a fault in the lab, and none in the product.

## Wrong guesses

- "A refused entry is never in the history" failed in 8 of the simulation's first 27 seeds. The product then promised
  that only within a tenure, and only to members. That narrower rule held in 300 seeds. Refusals have since become
  final, and the checker holds them to it.
- Holding a slow client's reconnect to the deadline cannot mean catching up: in `faults.toml` its stream can be
  faster than its link. It is back once it holds a new snapshot. In a harsher copy of that scenario (64 kbit/s, 12 s),
  one slow client got none for 27 s after reopening its tail, in one run of two. The cause was not traced.
- Gate 9's false leaks looked like a want of longer names. But any eight bytes of text can collide. A word now
  only says where to look, and all sixteen bytes must match.
