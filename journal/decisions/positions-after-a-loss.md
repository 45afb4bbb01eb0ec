# Positions after a loss

## The problem

A group that goes on from a copy commits at places that its lost history had used. A purge that was signed before the loss, a cursor or a row in an
app's database would then name another commit. So no position may be used twice. But the tree, the store, pages, trunks and proofs all count densely.

The options were weighed by reading the code that each would touch. Only the last was built.

| Option | Verdict |
|---|---|
| Headers carry sparse positions | Every proof, page and store key would need a map, and released verifiers' arithmetic would change |
| Indexes inside, and positions in every request and answer | Servers and homes would convert on each read, and a home would need each stream's losses before it could serve its cache |
| **Indexes on the wire and in state. Positions in entries, cursors and interfaces** | The store, the tree, the trunk and the home's cache know nothing of losses |

A request needs no position, because it is bound to a tenure and is answered at once. What outlasts a tenure is an entry that names a commit (`Retract`, `Purge`, `Expire`),
and what a client keeps. A client drops the answers that are under way when its chain crosses a loss, so an index never passes from one tenure to another.

## Where the numbering is kept

A header has its tenure, and the chain has the tenure's loss number, so one commit's position needs nothing more. Whether a *position* has survived needs the stream's
runs. They are a list in its settings, which every snapshot proves already. The fold reads it too, and so refuses a purge of lost positions with no look at history.

## Which commits were lost

The server cannot say, since it has lost them. A client keeps its own last 256 entries, within 64 KiB. Messages make way first, since a lost ban matters more than a lost message.
The cost is that saved state now holds the user's own recent text, which goes when they see it purged.

To repeat an entry, the same bytes go first: until the deadline anyone can land them, and a new signature would make two.

## What the simulation found

Fixed tests of each case had passed. Runs that restore random backups under traffic found three faults in their first 100 seeds.

| Fault | Mend |
|---|---|
| A former owner's order fitted the restored chain. The witness then showed the later chain, and the run went on by the standing order. So a former owner could declare the loss in the operator's place. | An owner's run ends unless their order still fits after the witnesses have spoken |
| The Rust session moved the saved cursor to the loss slot at the snapshot. An app that stopped before it took `Lost` never heard of it. | The cursor moves when that event is confirmed |
| Backups were restored out of order. Commits came back above the positions that they replaced, but below the cursor, and were skipped (3 seeds of 100). | A cursor goes back whenever the numberings part at a loss number that it had reached |

One is left. If a later copy is restored after an earlier one, a commit that its author had repeated comes back, the repeat is listed as lost, and repeating that can make two.
The client would have to keep every place that an entry has had.
