# K92: A leave puts the user into another circle

Found by the tester of the libraries' fixes, a model. It came with [the fix of K80](K80-an-abandoned-join-undid-a-leave.md).

## How it shows

A member's join to one circle fails in an outage, and never arrives. Within its two minutes they leave another circle. That makes them a member of the first, and nothing says so.

## Cause

Before any leave, `settle_joins` (`crates/client/src/unanswered.rs`) submits all of the group's noted joins, so that they are refused as `AlreadyMember`. One for a stream that the user is not in is committed instead.
By reading, the TypeScript client does the same.

## Fix

A leave settles only the joins to that stream, and a join only those to streams that the user is then in. Both libraries do so.

## Test

It was an expected failure until the fix:

`a_leave_does_not_finish_a_join_that_never_arrived`, in `crates/client/tests/client/second_tries.rs`.
