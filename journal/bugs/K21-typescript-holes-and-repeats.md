# TypeScript: a false `CaughtUp`, repeats after a rejoin, and events after `close()`

**Found by** the tester of the clients, a model, with the scripts `clients/08`, `clients/09` and `clients/20`.

| Seen | Cause | Fix |
|---|---|---|
| `CaughtUp` at 202 under a head of 1,002, then 1,003 | A rejoin raised the floor while the gap was read, and the pages ended quietly | A backlog stops before any hole. Unless it reaches the head, the session opens again. |
| Positions 0 to 13 came twice | A removal dropped the cursor, and the return got a first screen | [The rule](../decisions/where-a-stream-starts.md) |
| A closed session went on, and the next repeated it | Catching up never looked at `closed` | An event that moves a cursor is made only as it is handed over, in the one place that looks |

Reading for the same mistakes found four more. A new circle got only its newest 50. An open session moved a cursor on again after
another call had set it back for a fork. `clearCursors` made the open session repeat itself at its next reconnect, and now waits
for the next session. A tail's frame was delivered beyond the user's removal, which Rust cut off; that one has no test, since no honest server sends it.

**Tests.** `clients/typescript/test/cursors.test.ts`, and "an open session delivers again" in `seals.test.ts`. Without the fix all six
cases failed, and three of the four seeded mixes. The scripts fail at `2f16cb8`, and pass now with and without their controls.

**Wrong guess.** A test expected the kick itself to be delivered. A tail that is renewed just then learns of it from the snapshot.

**Cost.** `group.save()` writes version 3, one byte longer. Versions 1 and 2 are read. A new circle with full history has its first
screen read before the `Snapshot` event, not after it.
