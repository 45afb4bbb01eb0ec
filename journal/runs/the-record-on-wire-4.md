# The record on wire 4

A model that had written none of wire 4 ran the [check from outside](independent-check.md) and the simulation on it. No run showed a lost commit, a fork, or a client that took something false.
It found one outage, [K341](../bugs/K341-old-machines-stopped-their-successor.md), and one fault of the simulation, [K340](../bugs/K340-a-prying-liar-overflowed.md).

## Where the checker lagged

| Rule | What it took for a failure | Now |
|---|---|---|
| `valuesAreTheFold` | A topic that a later purge had stripped from the final history | The fold takes each text from what was sent, and empties one that is purged alone. |
| `refusalsAreTrue` | `WrongTurn` | The fold counts turns. |
| `hiddenLooksAbsent` | `WrongTurn` for the holder of an offer | Allowed only for an `Accept`, while the offer stood |
| `circlesLeaveNoTrace` | The tenure's `Home` | Allowed just after an entry that names the home, or where a card first replaces a hint. The second half was missed at first, and `switch` 2 showed it. |

Names and topics are now marks, which are searched for on wires and disks. Members rename themselves, retract texts and submit a `Leave` whose turn is over. That gave five more rules.
The new part `losses` has six: it destroys a server under load, restores it or leaves it one disk, and reopens it, at times with a kill in the middle.

## Runs

Debug builds, 60 s of faults each, on 32 cores at a load average of 10 to 45. A rule passes only if it also fails on its doctored record.

| Product | Part, seed | Handoffs or losses | Writes | Rules; cases | Broken |
|---|---|---|---|---|---|
| `c53b3765` | `faults`, 1 | 20 | 3,925 | 49; 1,100,620 | All four above, by the checker as it was |
| | `switch`, 1 | 19 | 4,061 | 33; 110,174 | The first and the last |
| | `siege`, 1 | 26 | 6,394 | 30; 267,881 | The last, before it was mended |
| | `switch`, 2 | 19 | 3,069 | 37; 84,268 | The last, once: a card after a hint |
| | `faults`, 2 | 15 | 3,050 | 54; 631,619 | 0 |
| | `losses`, 1 and 2 | 12 and 9 | 2,799 and 2,612 | 7; 50,068 | 0 |
| `24cea0b7` | `faults`, 3 | 18 | 3,737 | 54; 700,580 | 0 |
| | `switch`, 3 | 18 | 3,157 | 37; 81,714 | 0 |
| | `siege`, 2 | 30 | 6,959 | 30; 287,162 | 0 |
| | `losses`, 3 | 9 | 2,281 | 7; 22,136 | 0 |
| `2a1b585e`, with K341 mended | `faults`, 4 | 24 | 4,109 | 54; 911,921 | 0 |
| | `losses`, 4 | 9 | 2,843 | 7; 26,135 | 0 |
| `c1e7427b` | `faults`, 5 | 21 | 3,830 | 54; 829,748 | 0 |
| | `switch`, 5 | 18 | 3,594 | 37; 94,402 | 0 |
| | `siege`, 5 | 32 | 7,484 | 30; 278,239 | 0 |
| | `losses`, 5 | 9 | 3,350 | 7; 31,902 | 0 |

The first starts of `faults` 1 and `switch` 1 were void and were begun again: their shell ended, and its `SIGHUP` stopped the paused replicas, as the README warns.

| Product | Seeds of the simulation | Ran | Failed |
|---|---|---|---|
| `c53b3765` | From 9,000,000, for 13 minutes | 6,690 | 1: K340 |
| `24cea0b7` | `--focus Restores`, from 9,100,000, for 100 s | 281 | 3: K341 |
| `2a1b585e`, with K341 mended | The same, to 9,100,500 | 500 | 0 |
| `c1e7427b` | From 9,010,000 | 1,500 | 0 |

## Promises that no rule of the check covers

The stories' rules were read, not run. Tests in Rust may cover these.

| Of | Not covered |
|---|---|
| A declared loss | The owner's order, a withdrawn standing order, `--anyway`, and old machines that run on. Lost bans, joins, purges and circles. A repeat after the deadline. A loss beside a handoff. |
| Backups | `--follow`, `--check`, damage, and erasure from them |
| Warrants | That a puppet's purge, a false expiry or a false floor is refused. Only that no former text or message comes from below a floor is judged. |
| Witnesses | That disks which go back unnoticed are held. The 10 s of a vouch, and the 10 minutes of a session that only reads. |
| Clocks | All of it: every clock is right |
| A handoff | A source that lies, the owner's mandate, and parcels between parted servers |
| Erasure | Each time limit, since disks are searched once, at the end. Tenure keys, an empty circle's text, and copies that are arriving, abandoned or stopped. |
| Invites and circles | That an invite dies with its maker's right, but for one case of an upgrade. The limit of 1,024. |
| Others | The order of a user's writes, a home that moves, `server retire`, replicas that differ, and the timing channel |
