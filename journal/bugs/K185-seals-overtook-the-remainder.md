# K185: seals overtook the remainder, and nobody served the group

**Fixed.** Since data format 4 a promised copy becomes ready at the heads just before its seals, so the source's next try ends a handoff that was stuck. Earlier logs replay by their own rule.
To hold such a group in the offline upgrade was weighed. That would have needed a declared loss where nothing is lost, and would have missed a stuck group in data of 0.4.0, which takes no such step. The rest is the earlier record.

The simulation found it, in one seed of 10,000 (5005894 at `3a0ef07`). No server lied. It was not shown on real processes.

A source released a group on its target's promise, and all its replicas restarted before the remainder had left. The handoff then never ended.
The target logged "the streams do not end where the source says" at each try.

## Cause

A replica leads before it has applied its log. The new leader's checkpoint was from the copy, so it made a pass and began the notice, in which it sends each new view.
One of those had the release, and so the seals left as plain runs. The target took them. But a copy becomes ready only with no seals, and activates only once it is ready.
0.3.0 has the same code.

## Fix

| Option | Outcome |
|---|---|
| A source sends a released group only with `Activate`. Any other pass fails, and the next try begins with the remainder. | Kept. It also covers the pass that asks for the promise. A fellow's share already checked the phase. |
| A promised copy answers `Unavailable` to that tenure's seals, unless they come with `Activate` | Kept, for a source of 0.3.0 |
| The leader confirms its view before it drives a handoff | Not tried. It leaves a deposed leader whose view moves on. |
| The state machine takes `Ready` for a sealed copy | Not tried. It would free a group that is stuck already, but changes what a logged command does. |

Either half alone mends the seed. **A group that is already stuck in this way, at a target of 0.3.0, stays so after the upgrade.** Both servers keep their copies.

The cost is that a promised copy decodes the few runs of the notice once more.

## Tests

In `crates/sim/src/regressions.rs`. Each was seen to fail without its half, and the first strands the group without both.

- `a_leader_that_has_yet_to_apply_the_release_sends_no_seal_ahead_of_the_remainder`
- `seals_that_an_earlier_release_sends_ahead_of_the_remainder_do_not_strand_the_group`

**Expected failure,** for a group that is stuck already: `a_copy_that_an_earlier_release_sealed_before_it_was_ready_is_served` in `crates/replica/src/fuzzing/tests.rs`.
It gives today's state machine the command that 0.3.0 let in, and uses no data of 0.3.0. The same steps without the early seals pass.

## The same warning, with no harm

The model that tested K201's fix saw the warning 18 times for one group, with the fix on every authority, while replicas were killed and paused. Each handoff ended. Those logs were not kept.
Another model looked into it, and found no other way to strand a group.

| Run | With the warning | Stranded |
|---|---|---|
| The tester's script on real processes, 10 runs of 24 groups | One group: a line at each of the target's replicas, about 15 ms after an election there. The handoff ended 20 ms later. | 0 |
| 3,145 handoffs on simulated time, with a crash, pause or cut at either server, just after the freeze or the release | 25, with 3 or 4 lines each. A restart of the target then logged 3 more, each time. | 0 |

In all 25 the first fault struck the target, and nobody was writing, although about half of the seeds had a writer.

**The cause is from reading, and fits those runs.** The seals follow `Ready` once it is proposed, and do not wait until it is applied. A change of leader at the target can lose `Ready`, or put it second.
If the remainder has commits, the seals then do not fit the streams' ends, and are ignored in silence. If it is empty, they fit, and `Activate` is rejected with this warning, since the copy is not ready.

**It strands nothing.** A rejected command changes only a clone, so its seals are dropped with it, and a promised copy is kept. The source's next try begins with `Ready`.
In K185 the seals came as plain runs, which succeeded and so stayed.

The state machine writes the warning, so each replica does, and again whenever it replays its log. One rejection and five restarts of the target would give 18 lines.
A stuck group differs: its lines keep coming with no restart, and the handoff does not end.
