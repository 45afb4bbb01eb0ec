# K2220: a false jump hides true commits

**Fixed, in both libraries.** Found by the release's checks, with the case `returns/1`.

A member read from a former authority that had come back on old disks, and so began with a [jump](../decisions/jumps.md). The client then heard the true chain, reported the fork, and went back.
But it went back by the false numbering, to a position far past the true head. The true commits from there were never delivered, and nothing said so.

| Cause | Now |
|---|---|
| The index to go back to was turned into a position by the false jumps | Those from that index on are dropped first. |
| A snapshot without a known jump moved no cursor, since it might only be overtaken | One that has gone past that jump's index sets the cursor back to it. That covers a jump before the false head. |
| A stored numbering with one more jump always counted as news | In Rust only if it has changed since the base. TypeScript remembers the jumps that it has found false. |

**Tests.** `a_member_who_was_shown_a_false_jump_…` and its like in `seals.test.ts`, both seen to fail at their first assertion. A liar that makes no jump is [K2221](K2221-a-rewind-stops-short.md).
