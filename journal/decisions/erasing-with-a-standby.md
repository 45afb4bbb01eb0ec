# Erasing a circle in a group with a standby

**Problem.** [K470](../bugs/K470-a-silent-source-can-call-a-circle-erased.md): a standby that had been away erased a circle on its source's word, because an honest source had by then erased the proof too.
The first verdict was that it could not be closed. That took for given that the source must forget who was in the circle on time. But the absent standby remembers most of that anyway, and the text as well.

| Option | Verdict |
|---|---|
| The source keeps the whole circle until the standby has seen it emptied | A dead standby would keep the messages on the source's disks |
| It keeps only the members' signed goings | They prove nothing without the commits between them, since someone may have come back |
| It withholds the messages with no purge | Refills, backups and handoffs all refuse such a stream, so each would need an exception |
| **It expires all messages by a commit, and keeps the rest until the standby confirms or is dismissed** | Chosen, and the only one built. It is an ordinary stream, which survives restarts, refills and handoffs with no new code. |

That adds one rule to the fold: an empty circle's messages may expire with a retention of 0. No client can read an empty circle, so clients still refuse such a commit.

**The confirmation is a question of its own.** A first plan took the answer to a cut for it. But a cut is also acknowledged while it waits in the backlog for a purge, or while a spare is still the copy to rescue.
The source would then erase, and the standby refuse for ever. So the standby answers with the very test by which it will later erase.

**A second copy** had been compared with the spare only by its sizes, and by the heads of the owner's streams. So it could also rewrite a hidden circle, and a handoff's copy was not compared at all.
Now any copy beside a spare must pass each of its heads, and each removal beyond those needs its going from the group.

Two honest cases would have left a standby refusing for ever.

| Case | Now |
|---|---|
| It is dismissed and named again while it is away | It sees the dismissal in the chain, and makes a new copy |
| It goes on from a backup or from copies of its disks, and has lost what it confirmed. The first mend forgot the copies (K633). | Its log then has a new name. It takes the source's word until its next cut, as a first copy must. No source can bring that about. |

**Costs.** While a standby is away, the source keeps an emptied circle's name and its comings and goings, and a dormant circle whole beyond its 30 days. Expiring that one would let a source
purge the circle of someone who has come back, which no stream's fold can see. A group with no standby erases as before.
