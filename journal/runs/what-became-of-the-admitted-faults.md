# What became of the admitted faults

A reading of 0.5.0's journal and manual, by a model, listed each fault that they admit, each limit that stood where a bug had been, and each weakened test. This is the state of every row.
"Argued impossible" means that no second reader has yet tried to refute it. Each id's file in [bugs](../bugs/) has the rest.

| Id | Fault | End |
|---|---|---|
| K430 | A stolen first key joins and founds | Fixed where a server has heard of the new key, also by a join. Open elsewhere. |
| K611 | Two losses from one rescue | Fixed |
| K650 | Indexes for positions | Fixed in rows. Open in signed headers. |
| K641 | A refill with damage of its own | Fixed |
| K57 | Many circles pause a handoff | Open, not tried, and longer since K168's fix |
| K57 | Changes of name, and a home's room | Open, not tried |
| K55 | Joins far past capacity | Open, not tried. No test. |
| K72 | Void scenarios | Open, not run again |
| K170 | A browser and a silent home | **Refuted** by a second reader, a model: any server with a web address could carry for it. Open. |
| K635 | An interrupted rescue | Fixed |
| K183 | A slow link meets a handoff | Open, not tried |
| K393 | Late admission after strangers | Fixed |
| K461 | The median of direct joins | Open. It is speed. |
| K526 | A tail just after a split | Open, not tried |
| K70 | `stalls` | Open. It did not fail again. |
| K71 | Blind spots of the simulation | Two of three are fixed |
| K776 | A repeat over two restores | Fixed |
| K341 | Disks from before the first tick | Fixed |
| K320 | A rollback with memory | Open, not tried. It has an expected failure. |
| K782 | Entries that land late | Fixed for a leave and a later join, on any device. Open for a late join. |
| K756 | `key replace` that only caught up | Fixed |
| K250, K524 | A dead copy is folded at each start | Fixed, but for logs of 0.4.0. A promised copy must stay. |
| K522 | Full groups and long messages at 512 MiB | Run: a peak of 309 MiB. Fixed under `ulimit -d`. |
| K794 | A stopped command holds the lock | Fixed |
| K442 | A stolen moderator's key | Argued to be a moderator's stated power, and no broken promise |
| K55 | A backlog after a long outage | Open, not reached |
| K63 | Readers take an entry twice | Fixed for audits. Open for other readers, after an attempt. |
| K63 | A reader who skips misses a demotion | Impossible, unless the reader once read that commit |
| K52, K14 | Memory that others can take | Fixed for a target's answers. The rest is open. |
| K57 | Allowances on a full disk | Fixed for leaving, up to 32,768 memberships. Open for retractions and copies. |
| K84, K53 | Trunks, and turns at the disk | Fixed for one user's requests. The rest is open. |
| K341 | Old machines hold their successor | Changed by reasoning, and never reproduced. Open if both were reopened in one second. |
| K55 | Joins during a raid | Open. It is speed. |
| K523 | A processor quota | Open, not run. No test. |
| K72 | Missed budgets | Open. It is speed. |
| K1090 | Light readers' requests for names | Open, not tried |
| K62 | A home's card is left out | Open, after an attempt |
| K184 | `Busy` holds TypeScript for 13 s | Open, not tried |
| K444 | Slow mode is passed | Fixed |
| K510 | Raiders who wait a day | Fixed for joins, moderators' links and messages. Open for new circles. |
| K85 | The logs are not checked daily | The manual was wrong: they are rewritten daily |
| K150 | A link that is cut apart | Fixed. `invite list` can still show a spent link as live. |
| K148 | Tabs on rival branches | Fixed |
| K151 | A name that a second group has taken | Open, not tried. An expected failure. |
| K291 | Printing and saving a cursor | Impossible |
| K630, K512 | `Lost` after a loss of nothing | Fixed for an open session. A resume has an expected failure. |
| K88, K31 | A restored home, and new addresses | Fixed |
| K223 | The manual on holds | Fixed |
| K546 | Drafts in another tab | Gone, by reading |
| K600, K541 | Round trips over 3 s; `moveTo` | K541 is fixed. K600 is open, not tried, with no test. |
| K121 | A light tail's paging | Gone, by reading |
| K61 | A former authority's receipts | Fixed if its successor calls. Open otherwise. |
| K6, K67 | All disks go back | Narrowed by [the start rule](../decisions/the-start-rule-and-the-lease.md). Open. |
| K723 | A cut-off authority runs on | A rescue outlasts the lease. Open with no witness, or one on the old server's side. |
| K723 | A rescue loses the standby's lag | Open, not reached. No test. |
| K721 | Two reopenings share positions | Narrowed to once in 900. Open. |
| K67 | A wrong replica signs for 12 s | Open. An earlier attempt hung servers. |
| K63 | A puppet heir | Fixed. The choice among true members is impossible to check. |
| K60 | A failed handoff is finished | Fixed if the successor reaches the target. Impossible if both lie. |
| K62 | A source leaves commits out | Fixed for group-wide commits that a home has relayed. Impossible where only the author knows, or the circle may have been erased. |
| K62 | A target takes an entry twice | Fixed |
| K68 | Servers parted at the release | Fixed if a member or home reaches both |
| K119 | `Full` weighs hidden circles | Open. Two attempts were built: one still leaks, and one refuses honest use. |
| K65 | Time and `Busy` weigh them | Open. No attempt was built. |
| K168 | Parcels weigh them | Fixed: three rounds of one size each, for any group |
| K63, K331 | A right that was taken back | Impossible below a floor, or in a commit that is skipped |
| K432 | A stolen key and a loss | Fixed where a home answers. Open otherwise. |
| K758 | Eight keys of a former member | Fixed |
| K67, K124, K160 | Two clocks that start ahead | Fixed for two minutes, or with a witness. Open otherwise. |
| K633 | A rolled-back standby | Fixed |
| K66 | A home mutes a tail | Cut from 130 s to 40. Some bound must remain. |
| K66 | A home reorders `submit` | Fixed |
| K28 | A disputed circle | Fixed, but for a circle of the first few minutes |
| K87, K49 | A stopped copy keeps purged text | Fixed for most messages and names. Open for a stream's present name and topic. |
| K470, K442 | An emptied circle, with a standby away | Fixed for its name and topic. Open for its members. |
| K1, K205 | A trial's disk at an upgrade | Impossible, and upheld by a second reader, a model: both stories leave the same files |
| K325 | One byte in a backup | Fixed |
| K114, K321 | An operator's mistaken word | **Refuted** by a second reader, a model: a witness shows a mistaken `begin`, and members' heads could show a mistaken `--latest`. Open. |
| K312 | `retire` strands a member | Impossible once the server is off. It now refuses. |
| K69 | The page's own host | Impossible |
| K64 | Forgotten heads | Fixed |
| K521 | Snapshots of a volume | Upheld by a second reader, a model, for the room and for snapshots of all three hosts. For one host's it is a price. |
| K206, K146 | Two volumes, and a trial restore | Two moments are no offered backup. Argued impossible for the trial. |
| K522, K523 | Under 512 MiB, and HTTP/1.1 | Open, not reached |
| K42, K63 | Names and floors of 0.4.0 | Impossible within the old hashes. A new start was not tried. |
| K28 | Two pasts | Impossible |
| K184 | A cut-off home's wait | Impossible at every distance. The idle 5 s are open. |
| K58 | A tail ends once | Fixed |
| K32 | A lost founding | Fixed |
| Tests | `stalls` and a join whose home said `Busy` ran out of time (K70) | **Not brought back.** The story passed, as did 52 such joins, four runs at once, on a busy machine. They took 14.7 to 17.3 s with a limit of 12 s for each request, so the home holds more than one of a join's. Open. |
| Tests | `copies --fronts` had no place to plant a fault | **Mended.** The load begins with a replaced topic. |
| Tests | `exactlyTheLostIsListed` took only certain entries | **Restored.** It takes all, unless a later loss was heard of since the snapshot. That is the cause that had been inferred. Seed 1 passed with 10 losses and with 22. The old failure was not seen again. |
| Tests | What the check does not cover | **In part.** It has partitions, default quotas, a kick before a loss, and a rule of secrecy in `losses`. The rest is open. |
| Tests | Two of 0.4.0's tests fail untraced | [Traced by reading](the-older-cases-at-0.6.0.md): an empty disk now waits, and an error's words changed |
| Tests | 13 older cases do not pass unchanged | [Eleven pass, adapted](the-older-cases-at-0.6.0.md). `older/51` is K526. `operator/03` needs 0.2.0, and was not run. |
| Tests | Changes with no second reader | **Those of `checks/` are read.** A front's 30 s are as strict. Repeats hid any failure, and now stop at a lie, a panic or wrong usage. A second reader adapted the four cases anew, and they pass. |
| Tests | `hiddenLooksAbsent`, `circlesLeaveNoTrace` | **Restored,** with three planted faults. `WrongTurn` needs a live offer. A `Home` must be news, and must come when it is due. When a card replaces a hint is still not asked. |
| Tests | The judge's four excuses (K442, K470) | **Narrowed,** each with planted faults in the lab's `excuses.rs`. An empty circle's expiry must wait 300 s, but the judge does not ask for a standby. |
| Tests | A run that lacked sockets is void; waits in an outage | **A gap now fails it.** The waits are still left out of the figures. |
| Tests | Mends with no test (K634, K400, K324) | **Added:** `losses_in_calls.rs`, `unseenSurvivorsLandOnce`, and the page's "may have". None was seen to fail on the product, and K634's passes without a part of its mend. |
| Tests | Half as many false runs are judged (K525) | **Twice as many are tried.** Fuzzing and the relay's skip are as they were. |
| Tests | Harnesses lack default quotas | **Restored.** The server's tests have them, but for those that call `lift_quotas`: about 25 of 1,000. So has `checks/`, except in `faults`, `copies`, `standbys` and `greed`. No bug showed. |
| Tests | K119's test tries one quota | It tries three. |
| Tests | K55's kinder model | Not run: it needs the old client built on the new model |
| Tests | Two tests of `net` cover only HTTP/2 | **Both have a twin** for the thin framing. Unread short snapshots still have no bound. |
| Tests | Dropped stories | Not reached. `keptOrder` and `twoReleases` had [broken](../bugs/K1080-three-stories-had-lost-their-plot.md), and are mended. |
| Tests | Loosened bounds | `read_to` **refuses a purge** among notices. The bounds follow the product, and stand. |
| Tests | The full house's slow handoff, and `avalanche` | Not staged: they need many machines. |
| Tests | Scenarios not run (K72) | Not run: the one machine was too loaded for their time limits |
| Tests | A start at a load of 700; `strangers` hung | That load was not staged. `strangers` did not hang in 26 rounds. Its late admission is [traced and fixed](../bugs/K393-late-admission-after-strangers-leave.md). |
| Tests | K18, K44, K56 | Not reached |
| Tests | K71 | **Two blind spots of the simulation are closed.** Fragments, trunk frames, replies in pieces, `SKIPPED` and the timing channel stand. |
| Tests | Never followed from the manual | The adapted cases follow one surviving disk, `server begin` and `confirm-copies`. The rest was not reached. |

## Where two pages differed

| | They differed on | What stands |
|---|---|---|
| Z1 | Whether a declared loss is the one exception to *Saved* | That it is. K6 and K62 are open bugs. `--accept-loss` only admits what a source has already lost. |
| Z2, Z5 | Whether a position can have two commits | That it cannot. K6, K61, K721 and K723 are open bugs. |
| Z3 | Whether a response shows hidden circles | That none does. K65 and K119 are open bugs. |
| Z4 | Whether a joiner trusts a hint | Never for what is true. Nobody can know that they are current while they hear from nobody who knows better. The age of a vouch is K61. |
| Z6 | Whether every other past leaves evidence | That it does, also one that is merely shorter (K1240), while the client has the signed head. |
| Z7 | Whether a refused entry can be saved | Only after a source has lied, which looks like an entry that was never sent |
| Z8 | What comes from below a floor | Also counts. Seals are the open bug K1461. A second reader, a model, [found](three-rewordings-read-again.md) that only counts are needed by all. |
| Z9 | Whether a thief can act after a replacement | That they cannot. K430 is an open bug. |
| Z10 | Whether a session outlasts a hold | It does in both libraries. `tail` exits with the reason, as scripts expect. |
| Z11 | A blocked write's exit code | 6, unless another copy may have landed. K797 is the rest. |
| Z12 | How long a handoff pauses writes | 3 s. K57 is an open bug. |
| Z13 | Whether a return brings a circle back | Only one that they were alone in. That is [a choice](three-rewordings-read-again.md), so that a moderator's kick destroys no saved commits. |
| Z14 | Whether anything is half done | That nothing is. A second reader, a model, [refuted](three-rewordings-read-again.md) that a join must be. K1460 is narrowed, and open. |
| Z15 | Whether a purge is for good | A copy cannot have a purge from after it was taken. The client repeats it. Both pages now say so. |
| Z16 | What two lost replicas cost | Only what the third lacks. The README is mended. |
| Z17 | A link and a heading in the changelog | Mended |
