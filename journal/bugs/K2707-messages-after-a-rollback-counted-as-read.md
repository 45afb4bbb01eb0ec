# K2707: messages after a rollback counted as read

**Fixed.** A tester, which was a model, found it (`record7/10`).

**Cause.** A server that goes back draws another jump, which may land below the marker of a commit that it has lost.

**Fix.** If the marked commit is lost, all that is dated after it is unread. Finding that takes a binary search, once for each such stream and inbox. `firstUnread`, which asks no server, still goes by position.

**Test.** `what_is_written_after_a_rollback_is_unread_wherever_its_jump_lands`. TypeScript is shown only by the case.
