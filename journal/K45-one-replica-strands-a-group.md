# K45: One source replica that cannot reach the target strands a released group

**Open. No fix has been tried.** Found by the testers of handoffs and of the record, both models, with their scripts `handoff/05` and
`record/2a`.

## How it shows

Just after the release, the leader of the source's log loses its way to the target and keeps that to its fellows. Nobody serves the group
for the two minutes of the test.

## Cause

Only the log's leader drives a handoff (`authority/src/handoff/mod.rs`). It repeats from its own host for ever, and neither asks a fellow
nor gives up the lead.

## Expected failures

- `a_released_group_is_served_while_only_the_sources_leader_cannot_reach_the_target`, in `crates/server/tests/known/stranded_groups.rs`

Also run once with the trigger left out. With the same cut at a follower the group is served.
