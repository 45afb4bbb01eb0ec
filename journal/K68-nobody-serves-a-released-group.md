# K68: Nobody serves a released group while source and target cannot talk

**Open. No fix has been tried.** Found by a model that read the journal and the manual.

## How it shows

The two servers are parted just after the release. The owner reaches both, and cannot write for the two minutes of the test. Once they can
talk, the target serves.

## Cause

The source cannot tell a target that lacks the seals from one that has them and serves, so taking the group back could fork it. The target
cannot serve without the remainder and the seals, and takes them only from the source.

## Expected failures

- `a_released_group_is_served_while_source_and_target_cannot_talk`, in `crates/server/tests/known/stranded_groups.rs`

That argues that neither server can end the wait alone. A client that reaches both could in principle carry the seals across.
