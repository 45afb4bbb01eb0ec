# K185: seals overtook the remainder, and nobody served the group

**Fixed.** The simulation found it, in one seed of 10,000 (5005894 at `3a0ef07`). No server lied. It was not shown on real processes.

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
