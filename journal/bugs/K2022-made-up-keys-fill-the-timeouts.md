# K2022: made-up keys fill the list of timeouts

**Fixed.** A moderator could time out 16,384 keys that are nobody's, for 30 days. Nobody could then time anyone out without lifting one first.

**Fix.** The authority lets each moderator have 256 timeouts of people outside the group.

To refuse keys that were never members would show a moderator who was in the group before their own floor. To refuse all outsiders would let anyone escape by leaving first.
A moderator who also brings thousands of puppets in can still fill the list. Those are in the roster, where the owner sees them.

**Test.** `a_moderator_cannot_fill_the_list_with_keys_that_are_in_no_group`, seen to fail.
