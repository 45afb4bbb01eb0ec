# K91: A full server refuses a leave

Found by the tester of the libraries' fixes, a model. It came with [the fix of K80](K80-an-abandoned-join-undid-a-leave.md).

## How it shows

A member follows a link to a circle while the server is full, and the join fails. From then on their `leave` fails with `Full` too, although a full server takes other members' leaves.
On the command line it works again once the profile's `unanswered/` is deleted.

## Cause

The join got no verdict, so it stays noted. `Group::leave` first submits the noted joins (`settle_joins` in `crates/client/src/unanswered.rs`), and fails if that does. A full server takes no join.
By reading, the TypeScript client does the same.

## Fix

Only the joins to the stream that is being left are settled first, and a `Full` there does not stop the leave. Both libraries do so.

## Test

It was an expected failure until the fix:

`a_member_whose_join_to_a_circle_met_a_full_server_can_leave`, in `crates/server/tests/known/leaving.rs`. A member who tried no join leaves in the same test.
