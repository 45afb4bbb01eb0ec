# K909: a rescue at a slow standby sets the group's time back

**Fixed.** It has the cause, the fix and the tests of [K742](K742-a-rescue-goes-by-the-standbys-clocks.md), whose file tells of both.
