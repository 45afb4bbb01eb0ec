# K119: a member can count hidden circles by filling the group

**Open. No fix has been tried.** Found by the tester of the limits, a model, on real processes, with a control that passed.

**How it shows.** A member makes circles until `Full`: 16,336 with no hidden circle, 16,333 with 3, and 16,299 with 37. She needs the first figure from a like server. It came with [K52](K52-one-user-filled-the-memory.md)'s fix.

**Cause.** A group's share of the memory counts all its circles exactly.

**Worth trying.** Count in coarse steps, at an offset that members do not know.

**Expected failure.** `the_room_that_is_left_does_not_tell_how_many_circles_are_hidden`
