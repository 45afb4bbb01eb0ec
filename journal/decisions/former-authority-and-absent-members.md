# A former authority, and a member who was away

The independent check ran a deposed authority on its old disks, as the home of a member who had missed the handoff.

## A link's tenure

The Rust client ignored a link's tenure once any chain was stored, because anyone can write a link. So a new link could
not rescue that member. TypeScript had the opposite fault: one false link disabled a `Group` for its lifetime.

| Option | Why not, or why |
|---|---|
| Store the link's tenure | A false link stops the member for good |
| Raise it for the group while the join runs | A false link stalls every other call for the time limit |
| Search on a copy, and take back only the verified chain and card | Chosen. It costs one more request, only when the known chain is older than the link. |

## A seal outranks its tenure's other heads

The design excepts only a head *beyond* a seal from "never accept an earlier head". TypeScript lacked even that. The guess
that Rust was right was wrong: a test with one to six lost writes showed it stopped for good by a false receipt before the seal's
position. A former authority chooses where its false commits lie, so both clients now give up any head of an ended tenure that its
sealed history lacks, and report that once. The cost: two successive authorities that collude can rewrite history, and a reader
who is told then goes on. A client cannot tell where such a fork began, so commits before the lost head may be false too.

## A second source for commands

Waiting for one would let a dead hint delay every command. So a command asks one and does not wait, which helps only if
it answers before the command ends.

## Direct users in an outage

Thirty direct tails, 12 s without a quorum, simulated 1 ms links, one run each:

| | `Open`s in the first second | In all | Requests for the chain |
|---|---|---|---|
| Before | 231 | 644 | 360 |
| A chain no longer counts as a sign that the server is back | 231 | 421 | 360 |

A replica gives the chain from memory, which made each later try call all three again. The rest has one cause: `Unavailable`
means both "ask my other replica" and "we are all down", so the tail ends and the backoff starts at 20 ms. Holding direct
tails and requests at the authority with a status, as a home does, would end that. It was not tried.
