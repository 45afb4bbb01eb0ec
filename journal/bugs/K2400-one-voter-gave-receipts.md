# K2400: one voter gave receipts

**Fixed.** Found by the tester of one server's core (`core7/01`), a model.

**How it showed.** One of the last two voters was lost, and the third was down. After `server replicas --lost`, the survivor gave receipts alone, which went with its disk. Its clock alone moved the time.

**Cause.** The survivor must be the only voter for a while, to commit its replacement's membership. Nothing kept it from committing callers' batches too.

**Fix.** A membership notes that its one voter has had fellows, in an extension that 0.7.0 keeps. Such a leader commits only memberships and the record of a loss, and does not go by its own clock. A home that grows from one replica is not affected.

**Test.** `voting_out::the_last_voter_takes_no_command_until_a_second_has_caught_up`. `members::if_one_of_the_last_two_is_lost_…` had required receipts from one disk, and now requires none.

**Cost.** No write until a second replica has caught up. Reads go on.
