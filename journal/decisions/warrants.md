# Warrants: who had the right to hide this?

## The problem

A reader checked that a withheld slot had a purge, and not that its signer could purge. Four expected failures showed it (K63): a puppet's purge for a reader with a floor and for one screen, a false expiry
in an old page, and a false floor. Only a reader who had followed the stream from position 0 could tell.

## What was built

Each answer brings the signed entries that gave the right. Four rights cover it: owner, moderator, a retention, and giving floors. One pair of functions, what an entry *needs* and what it *grants*, drives
both the authority's selection and the readers' check.

| Choice | Taken | Not taken, and why |
|---|---|---|
| Proofs of position | None: bare entries, 130 to 260 bytes each | A span for each is about 1 KB, changes as the head moves, so no tail frame could share it, and shows the roots and the number of members of that time. The tree below a floor is the authority's own, so the proof would be its word anyway. What it cannot make is the owner's signature. |
| Which grant | The first of each right | The latest may lie after a reader's removal, and needs an index of every grant. Without positions a reader learns nothing from it. The first also makes the line of owners free of circles. |
| Where | Beside the page, and beside a frame's steps | Inside a page: the first screen is shared by readers of different floors. Inside the purge's entry: old streams would gain nothing, and an expiry has no author who could add it. |
| Telling old streams from new | A mark in the charter's salt or the circle's id, with the first policy | With none, a liar says that any creation is too old to show. A format in the settings is the authority's word. |
| The floor | A warrant only if the stream is marked as begun with full history | The first plan sent the `Create` with every `since_join` screen: 200 bytes and a signature check for each join. But a stream that began so has given that right for good, and the entry would prove nothing that the mark does not. |
| Homes | They pass warrants on, and cut them again when they cut or join batches | Sent with the whole batch, a reader who starts within it would learn of a purge below their floor. |

A home's cached blocks are not read again by the authority, which remembers only their digest. A block with a purge in it is now never remembered so, or its warrant would be missing.

A warrant shows that a right was given, and not that it still held. So a reader also remembers who lost a role in the newest run of commits with no gap, from any position. Before, that began only at position 0.
A first version forgot that a loss can make an owner of someone who had left, and called their next purge a lie.

## Old data

The index is rows in each stream's checkpoint. Data of an earlier release has none, so its first start reads each stream once. A damaged block must not stop that start: it is noted, and read only when a right cannot be found without it.

## Cost

A join with no purge on its first screen gets one more byte for each stream, the empty list, and checks no more signatures. The test counts them, for a read of the joiner's first screen:

| First screen | Bytes without warrants, and with | Authors' signatures checked |
|---|---|---|
| `since_join`: the join alone | 1,531 and 1,532 | 1 and 1 |
| `full`: 50 commits | 8,678 and 8,679 | 50 and 50 |
| Tightened from `full` by a second owner's moderator | 1,379 and 1,969 | 1 and 4 |

The owner's own purge in the group-wide stream needs no entry, since the chain names her. A moderator's needs one.

## What remains

[The stated limits](../../docs/promises.md#liars). A circle's succession, which the tenure signs, was the widest. It now has [its grounds](grounds-of-a-succession.md).
