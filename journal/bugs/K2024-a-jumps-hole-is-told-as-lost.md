# K2024: a jump's hole is told as lost

**The event was right. The command line's words for it were wrong, and are fixed.** "one backup is restored twice" in `losses.test.ts` failed once in CI: a reader was also told that 1 to 311,625,294 was lost.

**Cause.** The test before it reopens the server. A group that is founded in that same second counts as older than the start, and so jumps before its second commit. The reader had saved no cursor beyond that jump.
After the next loss it is told of the hole, [as the protocol says](../../docs/spec/protocol.md#jumps): it may have been shown commits there, and have crashed before it saved. The range held no commit.

**What was wrong.** `tail` printed only the range's start: "has lost what it had from position 1 on". That calls every saved message lost. It now prints the end too, as `--json` did.

| Option | Why not |
|---|---|
| Leave out holes that the saved state knows | A state can learn of the jump after a crash that lost the heads from before it. |
| No jump for a group of that second | It takes a mark in each tenure, and the jump costs one commit. A stream that is made just after a start may also have been made before it, and now always jumps. |

**Tests.** That test now kills the server after the founding, and failed so every time with its old expectation. It now expects exactly the holes between the commits that the stream has. `a_restored_group_is_reopened_…` checks the words.
