# K97: `group create` said Founded, and gave a group that was in use

**Fixed.** Found by the second tester of the clients, a model. It came with [K32](K32-a-founding-lost-its-id.md)'s fix.

**How it showed.** `group create G` lost its last answer. The user saw G in `group list`, invited someone and renamed it. A later `group create G` exited 0 with that same group, so what was meant
for a new one went to the old one's members. Two such commands at once also got one group, 5 times of 5.

**Cause.** A saved charter was dropped only by a `create` that succeeded, and any command with the same name took it up.

**Fix.** A repeat finishes a group only if nothing but its founding has happened to it. A running command holds a lock on its charter, which others pass over.

**Not taken.** Dropping the charter once any command has seen its group: a repeat after a mere `group show` would then found a second.

**Tests.** `a_founding_never_gives_a_group_that_has_been_used_since_its_first_try` and `foundings_of_one_name_at_once_give_a_group_each`, both seen to fail. The tester's script passes, with and without its control.
