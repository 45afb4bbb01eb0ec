# A standby may owe purges

**Problem.** A source no longer has a purged text, so it sends the slot withheld. A standby [folded no cut](whole-cuts.md) until that slot's purge had come, and the purge can lie any distance ahead.
One retraction during an outage thus cost a second copy ([K922](../bugs/K922-one-retraction-strands-a-standby.md)) or a handoff ([K921](../bugs/K921-a-handoff-to-a-lagging-standby-is-called-false.md)).
And a standby with no room could never reach the purge that would make some ([K910](../bugs/K910-a-full-standby-takes-no-purge.md)).

Only the chosen options were built. The other verdicts rest on reading.

| Going on without a purge | Verdict |
|---|---|
| A larger backlog, bounded by memory | It moves the edge. Each checkpoint rewrites the backlog, and one command folds it. |
| A second copy that shares the first one's blocks | Its purges would reach into the first, and a rescue would have to shorten stored blocks |
| **Fold the cut, and let a rescue list the owed texts as missing** | Chosen. "Let a loss excuse a withheld slot" had been rejected, but `Missing` now does so openly, for damaged blocks. Such a rescue has more than it would have had by waiting. |

| Getting a purge to a full standby | Verdict |
|---|---|
| Take imports from the reserve | Any amount of kept text may lie before the purge |
| Foretell it, as to a first copy | That is the source's bare word, and a liar could erase every text |
| **Send the signed entry, and try its held part on a clone of the standby's ledger** | Chosen. What passes is what the source could have committed there anyway. |

**What holds it together.** The lag does not move while a purge is owed. A copy owes no more than one `Missing` can name exactly. The machine adds the owed ranges itself, in the command that reopens,
so no import can slip in after a search. A stream's own name or topic is never owed, since no purge takes one that is in use.

**What went wrong.** After the first rescue with a purge taken ahead, pages could not be read. The range counted as covered, so `Missing` passed over it, and its slots went on naming the lost purge. `Purges::take_back` mends that.

**Left.** The second copy remains for over 8 MiB in one second, and for over 8 MiB between a purge and a former topic, or about 2,000 separate ranges. A full standby erases no circle.
The first copy [takes purges too](../bugs/K935-a-burst-still-needs-a-second-copy.md), and they come with [their grounds](../bugs/K936-a-full-standby-misses-a-new-retention.md).
