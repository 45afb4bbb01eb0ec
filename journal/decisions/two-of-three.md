# Two of three servers decide who may sign

## The problem

Any member's home renewed a lease, and any one was enough for a rescue. So each side of a cut could hear one. On real processes, a home that returned after a rescue renewed the old server's lease, and up to 273 confirmed messages were lost.
The loss record was also shown to homes before it began, so a rescue that had failed could take effect later ([K926](../bugs/K926-a-failed-rescue-fires-later.md)).

## The design

The authority, the standby and one witness. The authority signs under a lease from either of the others. A rescue needs the stored word of the witness, and a whole lease after it, or the authority's own word. The rules came from a separate model, written by a language model, in which each has a counterexample.

| Question | Chosen | Not taken, by reasoning |
|---|---|---|
| Where the witness is stored | In a row for each group, which a handoff carries | One for each pair of servers: a rescue of one group would bar a change of witness for all, for good. In the chain: a change would take the owner. |
| What a restore does | It drops the rows. A new row has no say until it has heard both others. | A flag "restored": it cannot list the rows that the backup lacks, and an empty disk sets none. |
| How one message renews all groups | Answers stand until the answerer names their rows as changed, from a journal in its memory | A list of exclusions in each renewal: finished rescues would stay on it for good. |
| Who asks | Each replica, and through a fellow if it gets no reply | One that shares: the lease would be timed by another process's clock. It costs thrice the messages, to a few servers. |
| How a witness knows the three from strangers | The row's id is a secret | Verifying chains: it would have to hold them. |
| A server that names no witness | Takes one home for each group, the owner's first, and passes over one that is silent for 30 s | None: groups of 0.6.0 would lose their lease at the upgrade, and each rescue would need the flag. |
| A rescue while the old server answers | Its own word, so the rescue takes no 12 s and no witness | Showing it the record first, which cannot be cancelled |
| A rescue whose call dies | Is cancelled after 30 s, and a second more for each 50 groups | Finishing it: the old server may have served for a day meanwhile. Two minutes, which I had first: the simulation found a group stopped that long. |
| A rescue signed ahead | [A lasting order](one-way-to-go-on.md), kept by the standby. At first it was her ordinary one, which her next record ended in silence. | A provision in the chain: a new kind of weak record for every reader. |

It replaced `reopening.rs`, `lease_end.rs`, `outage.rs`, the vouches' part in leases, and the guessing whether an outage lasts. Only a server's reopening of its own group is still stored and shown before it begins.

## What the search found

`crates/tenure/tests/model` runs the servers' own rows, with one message or commit that may come at any later time. My first draft broke once: a restored standby heard that the authority was dismissing, and only stored that at the next question. In between it could rescue, while its former self's answer freed the authority.

One thing that the first model did not need: its restored server hears the others at one instant. With messages, what it hears may be from before the restore. So a new row has a random name, which the others must echo from a confirmed view.

## What the simulation found

- A server that had governed the group, been rescued from, and rescued it back, kept its first row. After a restore it waited for that appointment's standby. A loss now drops a row from before an earlier loss.
- I also held back tails' frames while there was no lease, by having the feed asked again. That spun. It is gone: a write that was let in under a lease, and commits late, still reaches tails, but gets no receipt.

## What it costs

- A two-server federation now needs `--risk-fork` to rescue from a dead server. It needed the standby's operator before.
- A standby that dies in the middle of a rescue, after the word, stops the group until it returns or the owner overrides.
- A handoff's target that reaches neither the standby nor the witness does not serve.
- `group reopen --server` at a handoff's target needs `--risk-fork`, and so does a rescue from a restored server with no witness.
- Homes hear of a rescue when it serves, and not 12 s before.
- While only the authority has been upgraded, a standby of 0.6.0 rescues by its old rules, and the authority stops only when it is cut off (K1770). 0.6.0 had the same gap beside any other release.

The design has three limits. A lease needs clocks that run. A standby or a witness may go back unnoticed. And a copy of all disks, under a server that has nobody to ask, looks like a plain restart.

## Measured

One run each, with the debug build, on a machine that eight others were using.

| | Result |
|---|---|
| The home that returns after a rescue | 0 of 197 confirmed messages lost |
| One group, signed ahead, by the standby's operator | A join got in 12 s after the loss |
| 8,000 groups, by one command | 7,997 in 22 s, of which 12 are the lease. Three were refused as unfenced: no witness was named, and no member had a third home. In a later run of 200 smaller groups, the 20 that had no witness were just those that were refused. With a named one, a release build saved 8,000 of 8,000 in 24 s. |
| 8,000 idle groups with a standby | 1.6 cores over six replicas, and 1.7 MB/s. The feeds still send each group a cut every 10 s. |

The script of the second row was adapted in that the server names a witness, the owner signs ahead, and the operator runs `server reopen --from`.

## Vouches by the pair

Both ends went through all groups every 3 s, and a vouch covered 16,000. Each further group was compared by a call of its own. Now the witness keeps its tree until a chain in it changes, and sends the difference. The authority keeps its witnesses' lists by diffs of views.

| Idle groups | Cores of each replica | Packets a second |
|---|---|---|
| 15,000 | 0.02 | 96 |
| 30,000 | 0.03 | 87 to 99 |

The first run at 30,000 gave 515 packets, and so failed its script, whose window opens 30 s after the start. A run sampled every 10 s showed a burst of 4,500 a second that ended about then, probably the one-time telling of homes, and the figures above from there on.
