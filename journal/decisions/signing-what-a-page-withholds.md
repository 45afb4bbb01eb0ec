# Signing for what a page withholds

**Problem.** A slot has one id whether or not it is withheld. A home that kept a message could put it
back after its purge, and a join, a walk or an audit showed it with no warning.

| Option | Why, or why not |
|---|---|
| The reader applies the purges on the page | Misses a purge beyond the page. |
| A field in the statement | Saved client state and evidence hold signed statements, so every one would need a second form. |
| Hash all the bytes of each page | Hashes each page a second time, at the authority and in browsers. |
| Hash the withheld positions only | A home could lengthen a page that stopped short, with purged text in the new part. |
| **A last verdict with the hash of each page's range and withheld slots** | 33 bytes an answer, and one pass over the slots' lengths. Old statements keep their bytes. Chosen. |

First screens stay shared: the hash is made from the shared page, and each joiner had a signature of
their own already. I did not time it.

**Tails** are signed once for all readers, who get different suffixes, and a home joins batches. A hash
would have to cover slots below a reader's floor. So the reader applies a frame's own purges, and what a
frame withholds follows from its head. Text that a tail delivers before its purge was committed after the
reader's fresh snapshot, so that is only a delay. One sibling: in mode `Heads` a home could deliver a
message and skip its purge. That mode now delivers no message.

**The cache** had no tenure in its key, and took what it was sent. A former authority's fork made later
pages fail with `Head`, so that users blamed an honest home. It now links a page to its signed head
before it keeps a new block. Pages that it already holds are only compared.
