# A standby

**Problem.** A server that vanished took its groups back to the last backup, or for good. An owner needs a copy elsewhere that is a moment behind, checks every signature, can be rescued at any time, and makes a handoff cheap.

Only the chosen options were built, so the other verdicts rest on reading.

| How it follows | Verdict |
|---|---|
| It pulls, with the backup's copier | That trusts its source and stores outside the log. Each of three replicas would pull for itself, and they would need to agree on a cut. |
| A handoff that never freezes | It needs a standing order to hand off, which its source could use at any time |
| **The authority pushes, with the handoff's sender and import** | One new step, the cut. A handoff takes the copy over where it lies, and a rescue is a reopening. |

**Staying whole.** A cut of up to 512 KiB is one command. A catch-up takes several, and may bring a withheld slot before its purge. If the source died then, no client would accept the stream.

| Option | Verdict |
|---|---|
| Refuse to rescue meanwhile | An outage could then cost the whole group, and a hostile authority could spoil the copy at will |
| Cut the backlog by time | Purges cross such cuts |
| Hold the requests back until the last | Unbounded replicated state, which must itself obey purges |
| **Take no such request; set the copy aside, and make another** | Rare, and always rescuable. It costs a second copy's time and disk. The new copy must have the old one's group-wide head. |

That left a catch-up torn between streams, so a copy now [folds only whole cuts](whole-cuts.md).

**The owner's heads.** A handoff compares them as the copy passes. A standby's copy is past them already, so they count as missing until the target has read and found them.

**The dead source.** A reopening waits 5 s for each silent witness, and a rescue always has one. So a copy's source is waited for only if nobody else answers. Another dead witness still costs 5 s.

**Figures,** from `scenarios/standby.toml`, on 32 cores with a load of 30 to 90. No gate was violated, and no run met every budget. Seeds 1 and 2 were void by a fault of the judge, since mended.

| Seed | Handoff, 5 million commits (2 s) | Lost (2,000 ms) | Order to first join | Join p99 (50 ms) | Commit p99 (25 ms) | Recovery (3 s) |
|---|---|---|---|---|---|---|
| 1 | 1.21 | 142 | 0.23 s | 1,747 | 1,331 | 39.3 |
| 2 | 1.05 | 103 | 0.09 s | 117 | 107 | 21.0 |
| 3 | 1.11 | 226 | 0.11 s | 636 | 574 | 10.9 |
| 4 | 1.52 | 197 | 0.04 s | 704 | 545 | 5.5 |
| 5 | 1.04 | 41 | 0.05 s | 29 | 19 | 3.2 |

How much of the misses is the load is not known. 100 seeds of the simulation's `--focus Standbys` passed.

**Left.** Each cut hashes every head of the group. An idle group with a standby wakes four times a second, and writes to the standby's log every 10 s. Only the leader feeds, with no stand-in. The lag is shown to the owner's first key, also after she has replaced it.
