# Journal

Each entry is of its time. [The manual](../README.md#manual) says what holds today.

| Folder | Has |
|---|---|
| [decisions](#decisions) | The problem, every option that was tried with its figures, and why one won |
| [bugs](bugs) | One file for each bug, by its id, with its cause and outcome. [The known issues](../docs/known-issues.md) are the open ones. |
| [runs](#runs) | Measurements and checks, with the lab's reports |

## Decisions

### Formats and proofs

- [The tree over commit ids, and how it is stored](decisions/tree-shape.md)
- [One signed statement, and tails that always start at the snapshot](decisions/one-statement.md)
- [Where a stream starts](decisions/where-a-stream-starts.md)
- [Channels](decisions/channels.md)
- [The front door: previews, passes, lasting links and timeouts](decisions/front-door.md)
- [Format 2 of streams, and invites that die with their maker](decisions/format-2.md), in part superseded by [Stream format 3, data format 4 and wire 4](decisions/format-3.md)
- [Stream format 3, data format 4 and wire 4](decisions/format-3.md)
- [One signature for a join, and predecessors: neither enters the format](decisions/signing-together.md)
- [Turns: a late entry never undoes a later one](decisions/turns.md)
- [Warrants: who had the right to hide this?](decisions/warrants.md)
- [Names that can be erased](decisions/hashed-names.md)
- [Signing for what a page withholds](decisions/signing-what-a-page-withholds.md)
- [Final refusals](decisions/final-refusals.md)
- [Ticks, and the time of a witness](decisions/signed-ticks.md)
- [Leaps of time](decisions/leaps-of-time.md)
- [Consent to circles, and empty ones](decisions/circles.md)
- [Testing that hidden circles stay hidden](decisions/privacy.md)
- [Builds that cannot talk](decisions/builds-that-cannot-talk.md)
- [Who may refuse a commit by a rate](decisions/rates-in-replays.md)
- [The invites of a link are tied by a salt](decisions/tied-invites.md)
- [A loss waits beside its copy](decisions/a-loss-waits-beside-its-copy.md)
- [The grounds of a succession](decisions/grounds-of-a-succession.md)
- [Partitions, and faults in the middle of a step](decisions/partitions-in-the-checks.md)
- [Knowing that a replacement has reached every group](decisions/whole-list-of-groups.md)
- [The start rule and the lease](decisions/the-start-rule-and-the-lease.md)
- [The last break: wire 6, data format 6 and stream format 4](decisions/the-last-break.md)

### Finding the authority

- [Finding a group whose old server is gone](decisions/finding-a-moved-group.md), in part superseded by [A home's card is an entry of the stream](decisions/cards-in-the-stream.md)
- [A home's card is an entry of the stream](decisions/cards-in-the-stream.md)
- [A former authority, and a member who was away](decisions/former-authority-and-absent-members.md), in part superseded by [Stapled vouches](decisions/stapled-vouches.md)
- [Stapled vouches](decisions/stapled-vouches.md)
- [What a signature binds, and chains with two branches](decisions/rival-branches.md)
- [An order that overrules a branch](decisions/overruling-a-branch.md)
- [How the client finds a way, and when it tries another](decisions/client-routing.md)
- [The TypeScript client's way through a home](decisions/routing-in-typescript.md)

### A replica

- [One start rule](decisions/one-start-rule.md)
- [Voting out keeps a commit on two disks, and in two zones](decisions/voting-out-keeps-saved.md)
- [One lineup](decisions/one-lineup.md)
- [Rules that roll](decisions/rules-that-roll.md)
- [An unfinished block is stored in pieces](decisions/blocks-in-pieces.md)
- [Four crates under the server](decisions/crate-layout.md)
- [A gate around openraft](decisions/start-gate.md), in part superseded by [One verdict at a start](decisions/one-verdict.md)
- [One verdict at a start](decisions/one-verdict.md)
- [The log's files, trimming and refills](decisions/log-files.md)
- [Elections, rest and the log's speed](decisions/log-timing.md)
- [A commit in one round trip](decisions/one-round-trip.md), in part superseded by [Group commit, and no beat](decisions/group-commit.md)
- [The log's leader keeps the beat](decisions/one-beat.md), superseded by [Group commit, and no beat](decisions/group-commit.md)
- [Group commit, and no beat](decisions/group-commit.md)
- [The history store: packs, not an LSM tree](decisions/history-store.md)
- [Full disks, slow names and open files](decisions/full-disks.md)
- [An offline upgrade](decisions/an-offline-upgrade.md)
- [Work that follows what a request changes](decisions/bounded-work.md)
- [Cheaper applying, and what it bought](decisions/applying-in-place.md)
- [A million members in 4 GiB](decisions/a-million-in-4-gib.md)
- [Cost goes by what a command commits](decisions/cost-by-commits.md)
- [A command that breaks an invariant holds only its group](decisions/a-failed-command.md)
- [Telling the operator that upkeep keeps failing](decisions/failing-duties.md)
- [A leap after a stop is on trial](decisions/a-leap-after-a-stop-is-on-trial.md)
- [A leader is judged by real proposals](decisions/fitness-by-proposals.md)
- [The log holds its own membership](decisions/membership-in-the-log.md)
- [One function says whether a wait is over](decisions/what-is-due.md)

### Handoffs

- [A handoff's copy goes through the target's log](decisions/handoff-through-the-log.md)
- [The switch](decisions/switch.md), in part superseded by [The switch in one crossing](decisions/one-crossing.md)
- [The switch in one crossing](decisions/one-crossing.md)
- [The owner's mandate](decisions/the-owners-mandate.md)
- [A handoff with a dishonest other side](decisions/dishonest-handoffs.md)
- [The handoff's source as a state machine](decisions/the-source-as-a-state-machine.md)
- [The copy on slow and lossy links](decisions/copy-on-a-real-link.md)
- [What a copy may take of the memory](decisions/memory-of-a-copy.md)
- [Making a copy faster](decisions/speed-of-a-copy.md), in part superseded by [Handing off a million members](decisions/a-million-handed-off.md)
- [Handing off a million members](decisions/a-million-handed-off.md)
- [A quick start, and an even copy](decisions/a-quick-start-and-an-even-copy.md)
- [A copy folds only whole cuts](decisions/whole-cuts.md)
- [Erasing former copies without comparing circles](decisions/erasing-former-copies.md)
- [The switch, with a full house online](decisions/the-switch-with-a-full-house.md)
- [A switch, hop by hop](decisions/a-switch-hop-by-hop.md)

### Losing a server

- [Provisional ticks](decisions/provisional-ticks.md)
- [Holding groups after a restore](decisions/holding-groups.md), in part superseded by [Reopening, and who may](decisions/reopening.md)
- [Backups from a running server](decisions/backups.md)
- [Reopening, and who may](decisions/reopening.md)
- [Positions after a loss](decisions/positions-after-a-loss.md)
- [A standby](decisions/standby.md), in part superseded by [A copy folds only whole cuts](decisions/whole-cuts.md)
- [Erasing a circle in a group with a standby](decisions/erasing-with-a-standby.md)
- [Store a loss, then show it](decisions/store-a-loss-then-show-it.md)
- [A backup is published in one step, and keeps twice what the rest depends on](decisions/a-backup-is-one-cut.md)
- [A cut is timed by its standby](decisions/a-cut-is-timed-by-its-standby.md)
- [A standby may owe purges](decisions/a-standby-may-owe-purges.md)
- [What a last disk lacks](decisions/what-a-last-disk-lacks.md)
- [Two of three servers decide who may sign](decisions/two-of-three.md)
- [Runs at a named witness](decisions/runs-at-a-named-witness.md)
- [One fate for every copy](decisions/one-fate.md)
- [New positions after an unclean stop](decisions/jumps.md)

### Homes and readers

- [A home reads as one of its members](decisions/home-reads-as-a-member.md)
- [A home must know its caller](decisions/a-homes-caller.md)
- [Trunks](decisions/trunks.md)
- [The home's end of a trunk](decisions/the-homes-end.md)
- [Thin answers, and fewer bytes on a trunk](decisions/thin-answers.md)
- [Pages that a crowd shares](decisions/shared-pages.md)
- [Fan-out, and what a delivery costs](decisions/fan-out.md), in part superseded by [Light tails and light trunks](decisions/light-tails.md)
- [Light tails and light trunks](decisions/light-tails.md), in part superseded by [Gathered spot checks, and subtrees for joins](decisions/gathered-checks-and-subtrees.md)
- [Gathered spot checks, and subtrees for joins](decisions/gathered-checks-and-subtrees.md)
- [Pages of messages: what a stored read pays for joins](decisions/pages-of-messages.md)
- [Names for readers who skip](decisions/names-for-readers-who-skip.md)
- [A home without Raft](decisions/a-home-without-raft.md)
- [Fronts](decisions/fronts.md)
- [The cost of a delivery](decisions/the-cost-of-a-delivery.md), in part superseded by [Giving way to joins](decisions/giving-way-to-joins.md)
- [Giving way to joins](decisions/giving-way-to-joins.md)

### Connections and overload

- [A queue or a stall](decisions/a-queue-or-a-stall.md)
- [The transport](decisions/transport.md), in part superseded by [A thin framing for users](decisions/a-thin-framing.md)
- [A thin framing for users](decisions/a-thin-framing.md)
- [Pools of connections](decisions/pools.md)
- [An authority whose link is full](decisions/full-links.md)
- [Giving way to the log: why opening night collapsed](decisions/giving-way-to-the-log.md)
- [A replica serves late after a narrow link has cleared](decisions/a-narrow-link-that-clears.md)
- [A window for pages](decisions/a-window-for-pages.md)
- [Pagers slow joins down, and what stops most of that](decisions/deep-history.md)
- [What an authority lets in](decisions/admission.md)
- [More joins than a server can take](decisions/overload.md)
- [A line before the handshake](decisions/a-line-before-the-handshake.md)
- [A rush never collapses](decisions/a-rush-never-collapses.md)

### A join's speed

- [One join in 10 ms and 8 KiB](decisions/one-join.md)
- [A far join in one round trip](decisions/a-far-join.md)
- [Getting the rush to run](decisions/speed-of-the-rush.md)
- [The rush on an ordinary network](decisions/an-ordinary-network.md)
- [The cost of a join](decisions/the-cost-of-a-join.md)
- [What a join costs its client](decisions/a-clients-join.md)
- [A join on a phone](decisions/a-join-on-a-phone.md)
- [What a full house costs its authority](decisions/the-authority-in-a-full-house.md), in part superseded by [Group commit, and no beat](decisions/group-commit.md)
- [Speed without the build flags](decisions/build-flags.md)

### Owners and operators

- [The program: one config file, a stateless command, and child processes](decisions/command-line.md)
- [Keys that can be replaced](decisions/keys.md)
- [Moderation: rules, raids and retractions](decisions/moderation.md)
- [An operator's say over accounts and groups](decisions/operators.md)
- [Quotas](decisions/quotas.md)
- [Reloading, growing and metrics](decisions/reloading-growing-and-metrics.md)
- [An order names its place in a sequence](decisions/an-order-has-a-place.md)
- [Authorities pull keys and homes](decisions/key-logs.md)

### Libraries and the page

- [Follows apart from cursors](decisions/follows-apart-from-cursors.md)
- [A second client, as a test of the specification](decisions/second-client.md)
- [What a client's saved state must remember](decisions/receipts-and-cursors.md), in part superseded by [One saved state](decisions/one-saved-state.md)
- [One saved state](decisions/one-saved-state.md)
- [Auditing in parallel, checking a moving roster, and what the client costs](decisions/client-audit-and-speed.md)
- [TypeScript in bulk](decisions/typescript-in-bulk.md)
- [TypeScript: catching up on 100,000 messages](decisions/typescript-catching-up.md)
- [An outbox that lands each item once](decisions/an-outbox-that-lands-once.md)
- [Unread counts, and the newest screen first](decisions/unread-counts-and-the-newest-screen.md)
- [The page as a daily client](decisions/the-page.md)
- [Trails: following a loss that changes the user's membership](decisions/trails.md)
- [One record of a user's writes](decisions/one-record-of-writes.md)
- [After a loss, tell](decisions/after-a-loss-tell.md)
- [Python, Kotlin and Swift, by UniFFI](decisions/bindings.md)

### Testing

- [Simulating the whole system](decisions/simulation.md)
- [Links that can fill](decisions/simulated-capacity.md)
- [Dishonest servers in the simulation](decisions/dishonest-servers.md)
- [One checker for the simulation and the lab](decisions/one-checker.md)
- [Expected failures](decisions/expected-failures.md)
- [CI in lanes](decisions/ci-in-lanes.md)
- [What the lab records, and how it is judged](decisions/lab-record.md)
- [Faults and delay on one machine, without privileges](decisions/lab-faults.md)
- [Stalled tails, and the load on an authority](decisions/lab-figures.md)
- [A lab that adds no load, and hides none](decisions/a-true-lab.md)
- [A lab of many processes, and light tails](decisions/a-lab-of-many-processes.md)
- [The lab on many machines](decisions/many-machines.md)
- [A lab for opening night](decisions/a-lab-for-opening-night.md)
- [A manual, and a reference beside it](decisions/the-manual.md)

## Runs

- [A full house, before fronts and lazy tails](runs/a-full-house-before-fronts.md)
- [A full house on separate machines](runs/a-full-house-on-separate-machines.md)
- [The full house after the collapse](runs/the-full-house-after-the-collapse.md)
- [Every replica replaced four times](runs/every-replica-replaced-four-times.md)
- [What grows with a product of two limits](runs/products-of-limits.md)
- [The tests that changed after 0.7.0](runs/changed-tests-after-0.7.0.md)
- [A raid, a stolen phone and a takedown, from the manual](runs/a-raid-from-the-manual.md)
- [The baseline](runs/baseline.md)
- [How long each call takes](runs/calls-before-0.2.0.md)
- [Are the changed tests as strict?](runs/changed-tests.md), and [those of 0.6.0](runs/changed-tests-of-0.6.0.md)
- [What the fixes of 0.6.0 cost](runs/what-the-fixes-of-0.6.0-cost.md), [what became of the admitted faults](runs/what-became-of-the-admitted-faults.md), and [leads that nobody has followed](runs/leads-of-0.6.0.md)
- [Checks that fail, and whom a seal accuses](runs/checks-that-fail.md)
- [Timing every call, and three faults](runs/every-call.md)
- [Every call, beside 0.4.0](runs/every-call-beside-0.4.0.md)
- [A check from outside](runs/independent-check.md)
- [Speed with a long history or a large roster](runs/long-histories-and-large-rosters.md)
- [Runs on many machines, up to 0.3.0](runs/many-machines-up-to-0.3.0.md)
- [One machine, after trunks](runs/one-machine-after-trunks.md)
- [Runs on one machine, up to 0.3.0](runs/one-machine-up-to-0.3.0.md)
- [One machine, at 0.5.0](runs/one-machine-at-0.5.0.md)
- [The main job on wire 4](runs/runs-on-wire-4.md)
- [The last check of 0.4.0](runs/the-last-check.md)
- [The check of 0.5.0](runs/the-check-of-0.5.0.md)
- [The record after whole cuts and lent runs](runs/the-record-after-whole-cuts.md)
- [The record on wire 4](runs/the-record-on-wire-4.md)
- [The timing channel](runs/the-timing-channel.md)
- [A join's processor time, and the long tail: traced, not mended](runs/what-is-left-of-a-joins-cost.md)
- [A long rush, and a wave of returns](runs/a-long-rush-and-a-wave-of-returns.md)
- [What the mends of 0.4.0 cost](runs/what-the-mends-cost.md)
- [The manual, word for word](runs/the-manual-word-for-word.md)
- [Seeds, upgrades and testers' scripts, for 0.5.0](runs/seeds-upgrades-and-cases-of-0.5.0.md)
- [What says less than in 0.4.0](runs/what-says-less.md)
- [Are the changed tests of 0.7.0 as strict?](runs/changed-tests-of-0.7.0.md)
- [The new features, mixed with each other and with faults](runs/features-mixed-with-faults.md), and [a second mix](runs/a-second-mix-of-features-and-faults.md)
- [A second reading of membership and leases](runs/a-second-reading-of-membership-and-leases.md), and [of jumps, feeds and the door](runs/a-second-reading-of-jumps-feeds-and-the-door.md)
- [Opening night](runs/opening-night.md), and [power cuts](runs/power-cuts-at-0.7.0.md)
- [The check of 0.7.0](runs/the-check-of-0.7.0.md), and [its seeds, cases and scenarios](runs/the-release-checks-of-0.7.0.md)
- [What is left of 0.7.0](runs/what-is-left-of-0.7.0.md)
