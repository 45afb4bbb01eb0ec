# K91: A full server refuses a leave

**Open. No fix has been tried.** Found by the tester of the libraries' fixes, a model. It came with [the fix of K80](K80-an-abandoned-join-undid-a-leave.md).

## How it shows

A member follows a link to a circle while the server is full, and the join fails. From then on their `leave` fails with `Full` too, although a full server takes other members' leaves.
On the command line it works again once the profile's `unanswered/` is deleted.

## Cause

The join got no verdict, so it stays noted. `Group::leave` first submits the noted joins (`settle_joins` in `crates/client/src/unanswered.rs`), and fails if that does. A full server takes no join.
By reading, the TypeScript client does the same.

## Suggested fix

Settle only the joins of the stream that is being left, as for [K92](K92-a-leave-enters-another-circle.md), and forget those whose deadline has passed. If one still gets no verdict, leave all the same, and keep it noted.

## Expected failure

`a_member_whose_join_to_a_circle_met_a_full_server_can_leave`, in `crates/server/tests/known/leaving.rs`. A member who tried no join leaves in the same test.
