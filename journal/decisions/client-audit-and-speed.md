# Auditing in parallel, checking a moving roster, and what the client costs

## An audit is a chain, but only its state must be carried in order

`Ledger::replay` hashes each entry, header and tree root again. By the unit costs that is about 2 µs
a commit, which would cap one replaying task near 500,000 commits/s however many cores checked
signatures. That version was not built.

Pages already come linked to a signed head, with their ids, and a message changes no state. So one
task skims: it folds the state changes, and for a run of messages only pushes their ids into the
tree. That gives the ledger at the start of every part of 2,048 commits, and other tasks replay the
parts in full. The skim vouches for nothing: each replay must reproduce every signed header. A stream
made of joins gains nothing from this, as the skim must fold them all.

A page's verifier says only that some signature is bad. The audit turns that check off and runs its
own, which also covers invite proofs and names the position. A page that the authority cannot prove
at all is halved until one position is left.

The skim has since stopped folding: see [every-call.md](../runs/every-call.md).

## A roster that will not hold still

Each page is proven at its own head, so the pages of a busy roster add up to no root. Fetching the
changed rows again never ends during a rush. Going back to the first head is impossible, since
removed rows are gone. So the client replays the commits made meanwhile over the rows, and compares
the result with the last page's root. This repeats a few lines of the fold, which needs an exact
state and cannot be used here. The root check catches any difference between the two.

## Measurements

`cargo bench -p guildhall-client`: 1,000,000 messages of 100 B on one stream, with three replicas, a
home and the clients in one process, TLS on loopback and fsync. The machine was a 32-core AMD EPYC VM
that was busy with other work throughout, so these are floors. Each column is one run, and the second
was built without link-time optimization and ran under a profiler.

| | First version, load 21 | After the changes below, load 32 |
|---|---|---|
| Writer, commits/s | 51,922 | 87,380 |
| Audit on 32 tasks, commits/s | 382,336 | 707,865 |
| Client CPU for a join through a home, checking 50 authors | 3.9 ms | 4.3 ms |
| The same with a shared author check | 2.4 ms | 2.3 ms |

- The writer kept 32 requests of 256 entries under way. That is twice what a server admits for one
  stream, and each `Busy` costs 200 ms. It now keeps 16.
- The audit moved each page, commit by commit, into a growing list. It now keeps the page. Page
  faults and copies had been 13% of a profile of the whole benchmark, servers included.
- The server changed between the runs too, so the gains are not all from these two.
- A join's profile is flat: the kernel 28%, then the curve arithmetic of the handshake and of the
  chain's, card's and snapshot's signatures. No function of this crate is among the first twenty.
