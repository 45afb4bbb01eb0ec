# A second mix of features and faults

A tester, a model that wrote none of them, followed the manual on real processes in a private network. The program was a release build of `d4c57eb7`, and the earlier release `ed94e758`.
Most of the 35 or so stories ran once, on a busy machine. They are others than [the first tester's](features-mixed-with-faults.md). Overload was not tried, since the machine was shared.

## Finds

| Id | Steps | Outcome |
|---|---|---|
| [K1941](../bugs/K1941-a-stored-key-is-called-not-replaced.md) | Cut a group from the user's home, and run `key replace --timeout 3s`. | It said that the key was not replaced, and it was. Mended, and the script now passes. |
| [K1942](../bugs/K1942-users-never-learn-their-homes-new-addresses.md) | Move a home's replicas one at a time. | Its users lose it. |
| K1943 | Register and join from Python, and run `key restore HOME`. | "That home has no account for this phrase". |
| [K1944](../bugs/K1944-a-mass-rescue-takes-a-group-from-its-healthy-successor.md) | Hand a group on while its standby is cut off, and then rescue the old server's groups. | The successor's commits are declared lost. It showed when ten stories ran again on a debug build of `04d538eb`. |
| [K1945](../bugs/K1945-a-lost-channel-gets-another-id-under-a-new-key.md) | Lose a channel, replace its maker's key, and repeat. | Its messages are refused. |
| K1940 | Restore a group's server and its standby, or restore the server under 0.6.0 and upgrade both. Rescue. | Exit 8, although the server answers. **This is now meant:** a restored server gives no word (K1591), and a restored standby knows no witness. `--risk-fork` and `group reopen` both work. |

Smaller things have no id:

- A running replica publishes the addresses in a changed config before `server replicas` has run. With all three changed at once, which the manual does not offer, a write took 12 s, and the new hosts' `status` advised `confirm new`.
- A witness that moves must be given its new addresses in each config that names it, or that server's next start waits. The steps for moving a replica do not say so.
- With standby and witness both silent, `standby dismiss` says "The group has no standby", and not that the group still waits.
- `server replicas --lost` with too few voters left runs into its time limit. Only `status` asks for `confirm loss`.
- A cut-off standby's operator who tries a rescue that was signed before a handoff stops the successor's writes for 12 s. The rescue fails, and nothing is lost.
- Once in five runs, writes through a home paused for 13 s while the authority's third replica was moved. It was not traced.

## What held

Where a story had a steady writer, each receipt was looked up in the final history.

| Promise | Story |
|---|---|
| No receipt beside a rescue | A rescue signed ahead, and then a handoff, a dismissal with the standby restored, a new owner, a renewal, or a withdrawn standing order. A handoff while the standby is down. A witness that is restored or emptied. A rescue during a vote-out and an old disk at the standby. |
| Saved | Five voters go down to two, which die, and the three others return: no receipt, with or without `--lost`. The same for three, with an old disk. A learner that is cut off shows nothing stale. |
| Replicas change while the server serves | At both ends of 17 handoffs, with learners. At a standby, which then rescues. At an authority with a standby, a home and a tail. |
| Losses are told, and can be repeated | A lockdown, a cleared raid, an archived channel and a new one. A replaced key stays out after a restore. The channel held only with no replacement (K1945). |
| 0.6.0 goes on | Killed with a replica behind, upgraded and grown to five. Its disk and its backup come back later. Upgraded while held, with a lost ban. |
| Python | A bot with an outbox, through a restore, a lockdown, a handoff and kills: each answer once, and its lost ban repeated. |

## The record with declared losses

The first tester's record broke seven rules, and was not kept. Five new ones have 158 faults, 31 declared losses and 14,879 checks of a receipt, of which 1,651 found one that a declared loss had taken.
Six rules broke here, and they may not all be among those seven. The checker was taught each cause in turn, and whatever then remained was read.

| Rule | Cause | Verdict |
|---|---|---|
| A snapshot is the fold; so is a listing | `Rehome` moves a row's home. | Meant |
| No odd error | `LostRemovals` | Meant |
| No odd error | A device is `Blocked` as replaced, after a replacement that threw. | **K1941,** in TypeScript |
| An own lost commit is listed or repeated | A lost purge whose texts are lost too | Meant |
| A refusal has its reason | Position 0 takes no purge alone while it holds the group's name. | Meant |
| A tail skips no purge | A light first screen has only the purges of what it shows. The checker took the wrong end for one that spans a loss. | The checker's fault |

All of the 70 to 73 rules then held in each record, but for K1941. The checker noticed 16 of 17 ways of spoiling a record. It missed a receipt after the lease, and why was not traced.

**The first tester's doubt** was a rescue that was refused although members' homes were up. It happened again, and `standby show` had said that there was no witness.
A standby stores its witness up to 2 s after its copy is whole, and the load cuts it off at once. `--risk-fork` then works.
