# K2455: the holder of a lost commit stops nothing

**Fixed.** Found by two testers, both models, at a server with no witness that had gone back to a snapshot. If the stream had grown to the same size again, its member got `Forked` for good, and no loss was declared. If a whole circle was lost, she was only told that she had left it.

**Causes.**

- Rust's client showed the server its signature only for a head that was shorter. Reading then showed that the TypeScript client never did.
- Neither showed a head of a stream that had vanished.
- The server took any missing circle for erased, unless the statement was a receipt of the last five minutes.

**Fix.** Both clients show the statement behind any head that an answer contradicts. They also show those that an open has newly put out of reach, which a removal does too. A log keeps when it last erased a circle, in 4,096 rows by the end of its id, under `Rule::ErasuresAreDated`. A circle whose row is older than the statement is lost.

| Not taken, by reasoning | Why |
|---|---|
| Show all hidden heads at each new jump | After every restart, everyone who had ever left a circle would dial the authority. |
| Keep each erased circle's id | It would outlast the erasure, and grow for good. |

**Tests.** `one_history/lost_heads.rs`, and `lost-heads.test.ts`.

**Cost.** A user's first open after leaving a circle or the group makes one direct call, and waits up to 2 s for it.

**What stays.** A lost circle passes if another with the same 12 bits was erased in that log after the statement, or within five minutes before. A channel's heads are checked only when that channel is read.
