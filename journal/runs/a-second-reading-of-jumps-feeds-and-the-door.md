# A second reading of jumps, feeds and the door

A model that wrote none of it read the changes from `d4c57eb7` to `6bccc67f`. It built nothing and ran nothing, so every verdict is from reading.

## Changed tests

Changes that only add a field, rename a call or add a case are left out.

### Weaker

| Test | What it no longer checked | Outcome, or what would mend it |
|---|---|---|
| `checks/`, `partitions` | It waited for the stored witness, which hid [K1821](../bugs/K1821-a-whole-copy-could-not-be-rescued-yet.md). | Mended: the wait is gone. |
| `told_losses::a_session_that_is_behind…` | Where the lost range begins | Mended: it is exact again. |
| `inheritance::groups_that_had_most…` | That no restart gives room. Any five rounds with a sum under 80 passed. | Mended another way: the group's memory may not grow by 64 KiB. Room may still come in several rounds. |
| net `a_users_further_calls_wait_for_a_place` | The thin framing's half | That half had won a race. One test now counts two dials, and a unit test has the server's cap. |
| net `idle_memory` | Its count is net of what other threads allocated, and is clamped at 0. | It now asserts that the connections close. The bytes are still undercounted. |
| `checks/`, the judge and the simulation | Any `Jump` passes, with or without an unclean stop before it. Only `jumps::only_an_unclean_stop…` and the lab's `calls` count them. | Open. Note each stop of all replicas, and allow a stream one jump for each. |
| `checks/`: `rescues` and `rescued-apps` | Both servers now name a witness. No run under this load rescues by a member's home, which is what a server does by default. | Open. Run both ways. `partitions` and the server's tests have the default. |
| `checks/src/indexes.ts` | A position that a jump skipped is read as the jump's own, so only its id could expose it. | Open. Fail on such a position in a receipt or a delivery. |
| Five stories in `saved/losses.rs`, and the client's tests that use `witness::back_up` | Their backups are marked as cleanly stopped, so no jump follows the loss, as it does after a real restore. | Open. Run them both ways. `jumps.rs`, `losses.test.ts` and the simulation have the real case. |
| `lost_foundings::a_founding_that_is_given_up…` | A leftover of under 1 KiB | Open, and slight. Take the first figure after a jump. |
| `backups::members_of_a_stopped_group…`, cli `a_restored_group_is_reopened…` | "Higher" stands for "next", so an extra commit passes. | Open, and slight. Compare indexes. |

### Workloads, timings and seeds that changed

| Test | Change | Verdict |
|---|---|---|
| net `shedding` | 100 callers and 20 ms, from 30 and 10 | It follows the batches of handshakes. A line now forms later. |
| `rollback_signs`, three tests | Two logs, and every replica is 20 ms away | As strict. With one log the gap that they aim at is gone. |
| `standby_clocks::the_lag_counts…` | Larger writes, and it waits for commits | As strict |
| `standbys::a_standby_that_is_far_behind_a_purge…` | A topic is purged, not a message | As strict: it keeps the second copy under test. |
| `key_logs`, K1564 | The link is cut a second after the join | Both other orders are expected failures. |
| `key_logs`, K1941 | Another limit | Stricter. It had passed without its fix. |
| `hidden_surplus`, `returning_standbys`, `beaten_links`, `starts` | More writes, a restart, a standby | Stricter |
| The simulation's `Standbys` | Seeds 0 to 11, from 0 to 7, and three more endings. No risk is taken while the witness lives. | Stricter. Each old seed is now another run. |
| `checks/src/habits.ts` | The owner purges within 1,000 positions of the head | Narrower. The large group still purges anywhere. |
| `fuller_copies` | It polls for the freeze every millisecond | As strict |
| The simulation's `Replays` | Its purges go around a jump | As strict |
| Lab `packets` | 40 ms at the clients, and a higher least median | As strict |

### They follow a rule that was meant to change

| Rule | Tests |
|---|---|
| The owner takes the risk, and a failed order is not kept | `leases`, `failed_rescues`, `stored_losses`, `standbys`, `stranded`, `strays`, `lost_sources`, `rollback_signs`, `stranded.test.ts` |
| A rescue that is signed ahead lasts | `two_of_three`, cli `standbys` |
| No long leap without somebody's word | `leaps`, `wrong_boots`, `rollbacks`, `quotas`, `handoff_times`, `dormant_leaps`, the log's `time`. Most now have the harness give a witness's word. |
| Positions jump | `losses_in_calls`, `losses.test.ts`, the client's `mixed` and `sessions`, the simulation's counts, `checks/upgrades.py`, the lab's `calls` |
| Only a liar signs a position twice | `restore_as_liar`, cli `governance`, `saved.test.ts`, `backups::two_heads…` |
| A reopening fetches hidden circles | `kept_copies`, `weighing` |
| A screen may pass over purged messages | `skips`, and the judge's `check_skips`, where one page still may not. No test in CI has a starting history's purges there. |
| A purge of seniors' texts is counted | `replayed/rates`, which now also shows that newcomers' are free |
| A replica signs only agreed heads | `divergence`, whose test of the opposite is gone |
| Probes go on behind an unwell home | The router's story: 3 to 5 in 20 s, from 1 |
| The home hears of joins | `key_logs::replace`, `recovery.test.ts` |
| Critical additions, passes, counts of offers | `messages`, `links`, `inbox` |

### As strict, or stricter

| Change | Why |
|---|---|
| `checks/`: `wiresCarryNoSecrets` allows a circle's id to the holder of a live offer | The manual shows it to them. |
| `checks/`: a home that has moved may commit its contacts | Only one that the run has moved, and only if they differ |
| `checks/src/replays.ts` | Slow mode must now outlast a handoff, as the manual says. |
| cli `placing` | The tail must find the new addresses before an old replica is back. |
| `settlements`, `answers.test.ts` | A confirmed read, and the rule of the Rust twin |
| The simulation's retractions | A sure refusal now owes the message again, where any outcome had freed it. |
| The expected failures of K6, K14, K52, K57, K67, K68, K84, K114, K321, K442, K721, K798, K935, K1032, K1104, K1113, K1310, K1320, K1332, K1430, K1452, K1591, K1593 and K1770 | Each story is now a plain test, and none was dropped. What is left of K14, K52, K57's pause, K84, K935, K1104 and K1770 has no expected failure. |

### Testers' scripts

| Script | Verdict |
|---|---|
| The ledger, adapted to wire 6 | Weaker in two places. A rescue takes the risk after two tries, where it had ten and no risk, so a fence that never comes does not show. A lost purge need not be listed if nothing that it names survives. It does not know jumps. |
| The scripts for upgrades' orders, idle groups and the mass rescue | New. Their libraries are unchanged copies. |

## "No design can fix it"

| Claim | Verdict |
|---|---|
| K1564: the server has not reached the home since the join | Holds, as long as a dead home may not lock its users out. |
| K1564: the joins that wait are lost at a restart, or past 4,096 | **A price.** It now has an expected failure. |
| K1565 | Holds. Only a register that all servers share could tell a hidden home from none. |
| K1593: a witness with no witness of its own | **A price.** Its file has the design: drop the rows at a start. Now that an unclean start is known, only that one need do it. The group would wait if the standby were dead too. |
| K61: a former server with nobody to ask | Holds. |
| K61: the age of a hint's word, and the fifth former server | **Prices,** as its file says. |
| K1222 | Holds where nobody has an address. **A price** where a witness of another version answers: the server could wait for it. |
| K60, K62 | Both stay open, rightly. The harm of two liars holds, but a branch from a failed order is a price. A card in each join is one too. |
| K66 | That some time remains holds. **The 40 s are a price:** the pushed MAC would pass its expected failure. |
| K797 | **Refuted.** The authority can sign the refusal, and refuse that author until the entry's deadline. That is one mark for each author. |
| K151 | Holds. A silent group that was renamed, and one that was not, are the same. |
| K798 | Holds for the join, which must end. Its numbers are a price, and a session could go on filling the screen. |
| K442 | Holds. Its allowance left timeouts out, which is mended. |
| K1115, with no witness | Holds only if no member has read the certificate, as an earlier reader found. |

## Where the promises say less

| Place | Less than at `d4c57eb7` |
|---|---|
| Whole | A first screen may pass over purged messages. |
| Invites | A lasting link outlives its maker's right and key, and the owner can revive a dead one. So can a thief with her device. |
| Clocks | After an outage of over 10 minutes, a server with no witness waits for its operator. It followed its clocks after two minutes. |
| Unclean stops | A handoff that was frozen fails. Positions are not consecutive. |
| Silent witnesses | A server whose own witness is silent renews no lease after a start, so other servers' groups may wait. |
| What is not hidden | Previews, and a handshake's mark. That a home now learns each group that its user joins is not listed there. |
| Stated limits | Seven more: a moderator's thief, an idle tail, a server with nobody to ask, two on replaced keys, an empty first screen, and names. Each was a known issue. The prices above are not covered by them. |

## The code

| Part | Finding |
|---|---|
| Jumps | **[K1800](../bugs/K1800-a-replica-that-ran-on-was-behind.md), open.** One replica that has run on prevents the jump, even if it was cut off while the other two committed and went back. |
| | A circle or a channel that was made after the snapshot, and is made again by the same entry, begins at position 0 with no jump. It takes a repeat within the entry's 300 s. Not reproduced. |
| Passes | **K1860, mended.** While the time was unconfirmed, an expired pass admitted, and an expired link gave a preview. |
| Timeouts | **Mended.** A moderator's thief could silence 16,384 seniors for 30 days. They can still fill that list with made-up keys, after which nobody can add one until some are lifted. |
| Lasting links | No fault found |
| Feeds by the pair | No fault found in what a beat vouches for, through a new leader, a rollback or a late cut |
| One way to go on | No fault found beyond K1820, which is open, and K1944, which is mended |
| Agreed heads | No way found to sign a head that no fellow has had. Two replicas that compute the same wrong head agree. |

The TypeScript client's side of these, wake-ups, the lines for crowds and the lab's new layout were not read.
