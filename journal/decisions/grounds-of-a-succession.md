# The grounds of a succession

## The problem

Only the tenure signs a circle's succession, and readers took that as a [warrant](warrants.md). So an authority could make a key, name it the heir, and have it purge at will ([K63](../bugs/K63-readers-take-false-histories.md)).

## What an heir shows

| Shown | What it stops | What it leaves if alone |
|---|---|---|
| An owner's going, signed by them or by a moderator of the group | A succession while the owner is there | Any puppet, once a founder has left |
| The heir's offer, or their join and its invite | A key that the authority has made | Any member who works with the authority, at any time |

The earlier design had only the first. Both were built.

## Where the entries come from

Only the last was built. The other verdicts rest on reading.

| Option | Verdict |
|---|---|
| Commit the group-wide entry into the circle | Successions of 0.5.0 have none, and a liar says that its own is as old. Every circle of today would stay open to it for good. |
| Keep the entries in memory, as for other rights | Several hundred bytes for each offer, and for everyone who has ever left |
| Search the history when a warrant is due | The invite can lie any distance back, and tails wait for it. |
| **Keep positions, and read the entry** | Chosen. One small row for each invite, offer and user who has gone. The state had the joins already. Each stream indexes only itself, so an import needs no order. |

The list of entries keeps its encoding: whatever comes before the circle's `Create` is of the group-wide stream. The authority and a home, which cuts warrants anew, run one selection over a trait.

## An honest server must always have one

Readers blame whoever serves a purge with no warrant. So a target or a standby keeps no copy with such an heir, and a server names none in a circle whose owner a lying source has removed.
Unmarked circles are exempt: a torn copy of data format 3 could remove an owner with no cause.

An heir's warrant now rests on earlier owners', so a line of successions could make it any size. A circle that has had over 256 owners gets no heir. A copy is [not held to that number](../bugs/K1100-many-heirs-pin-a-group.md).

## Cost

With an heir's purge, a first screen had 1 entry in its warrant and 1,761 bytes. It now has 6 and 2,610 if a moderator banned the founder and the heir joined by a link, and 12 and 3,610 after two more successions. Other pages are as they were.
Members see those entries from below their floor: who let the heir in, and who put the owner out.
The first start on data of 0.5.0 reads each stream once. If a block with a going is damaged just then, that replica's index lacks it, and it reads the block when the warrant is due.
