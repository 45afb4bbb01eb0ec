# A second reading of membership and leases

A language model that wrote none of it read the code at `501a700c` against the two models' rules. **It ran nothing**, so each order of events below is reasoned, and needs a test. It did not read refills, the log's file format, or clients.

Finds 1, 2 and 4 have been mended since. 2, 3 and 5 are K1591 to K1593.

## What breaks

**1. A stale replica can overrule a longer log, and lose commits.** `overrule` (`log/src/overruling.rs`) goes by the replica's own membership, and ranks only answers from its members.

1. Of voters A, B and C, C goes dark and is voted out. Its disk still lists all three.
2. The operator replaces B with D, and stops B. A and D commit more.
3. A dies for good. C returns with the new config. The operator gives up A and B with `--lost`, on C first.
4. C hears D. The verdict goes by D's membership, which survives one loss, so it raises no doubt.
5. `overrule` ignores D's longer log. C names itself sole voter in a higher term, which outranks that log, and serves.

All commits since step 1 are gone, and the log records no loss. A witness's ticks may show it afterwards.
If C knew that it was out, giving up A is enough to do harm: C marks the voters B and C as committed, and D then waits for B. With no operator, a learner that missed a whole move writes such an entry too, which seems to cost only an election.
*Mend:* never overrule if any answer has a later position.

**2. A restored source's word lets a rescue serve beside its successor.** The models have no word of the authority's own. `Asked::steps` (`authority/src/leases/answers.rs`) gives it from any row outside a handoff, even a held tenure's, and backups keep those rows.

1. While the standby is down, A hands off to B, which signs under the witness's lease.
2. A is restored from before the handoff. A and the standby are cut off from all others.
3. The standby's operator runs a rescue that was signed ahead, with no flag. A gives its word, and the rescue serves.

The witness never hears of it, so both give receipts until the cut heals. *Mend:* only a tenure that governs gives a binding word.
An authority that goes back unnoticed also forgets its own word. The exceptions in `docs/promises.md` omit that.

**3. `confirm silence` overrides more than silence.** `waive_leases` takes every group without a lease, even one whose witness answers `Refused`, or whose own row is `Fenced`. An operator who confirms for another group's dead servers thus restarts a rescued one. The documents warn of it, but the server has evidence and ignores it. *Mend:* skip those rows.

**4. A replica that is given up is ignored even if it answers,** although `Log::give_up` says otherwise. Each round fills `Gate::lost` before any answer, and `hear` then drops that replica's. I found no loss from this alone.

**5. A witness renews before its own start is recorded.** One whose disks went back to before its word renews until its own witness shows that, and the lease runs 10 s more. *Mend:* `answer_round` could wait for `check_recorded`.

## Where each rule is kept

| Log | Where |
|---|---|
| Ask the committed membership, and later ones | `memberships_that_count`, `Wal::note_committed` |
| Name a joiner first | `steward::next`, `electorate`; openraft refuses a second pending change |
| No outsider leads | `should_campaign`, `Request::Transfer`, `may_go` |
| Spent vote; best log | `pass_gate`; `may_vote_for`, but see 1 |
| A follower commits alone only in a majority | `are_quorum`, for commits and reads |
| Two voters stay | `may_go`. An overruling leaves one if no other answers. |

| Leases and runs | Where |
|---|---|
| A lease runs from the question | `keep_calling` |
| Renewals list exceptions | `Exchange::handle`, `Answering::move_to` |
| A whole lease after the last word | `note_words` |
| Stored before sent | `answer_round` commits first; `poll_rows` confirms its view, and skips rows with later news |
| Attempts have ids, and cancelled ones never serve | `is_rescuing`, checked as the rescue is applied |
| Both witnesses; no change in a rescue | `Standby::fence`, `Standby::handle` |
| A dismissal is stored, and keeps the witness | `Holder::poll`, `Holder::handle` |
| A target inherits | `Inherit`, before the promise; `is_lease_in_handoff` |
| A restored row hears both others, and drops its attempt | `Leases::forget`, echoed nonces |
| Random runs, only at witnesses, the old one too | `Recording::new`, `record_start` |

Receipts and snapshots, of channels too, need a `ConfirmedCut`, which checks the lease after the commit or confirmation. A handoff's release checks it too.
**Tails, the heads sent to a standby, and amendments do not.** Late writes thus reach tails, and an owner's amendment can rival a rescue. Both limits are on record.

## Suspicions that fell

- A new leader releases a live word: its view is newer than what it has heard.
- A fellow's `HasStarted` hides a rollback: its watermarks come about as soon. That race deserves a test.
- A removed voter campaigns: it is sent its removal only once that is committed.
