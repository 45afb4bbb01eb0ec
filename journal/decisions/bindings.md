# Python, Kotlin and Swift, by UniFFI

**Problem.** No phone app or Python bot could be written. A client must verify, so a thin wrapper over HTTP is no option, and a bot that wrapped the command line lost commands when it crashed.

`crates/bindings` translates, and decides nothing. The choices were at the boundary.

| Question | Options | Chosen |
|---|---|---|
| Whose thread verifies? | UniFFI's `async_runtime = "tokio"` polls on the caller's thread, which is a phone's main thread or Python's loop. | **Two threads of the library's own.** Each call is a task, which is aborted when its caller gives up. |
| When is an event delivered? | In Rust, when `next` returns, which is safe to cancel. Across the boundary a call can be cancelled after the task has ended and before the caller has its result. Confirming at the next `next` has the same hole. | **`next` repeats its event until `confirm`.** A test cancels calls at every tenth of a millisecond. Python's `each` hides it. |
| The application's storage | Rust's `update` takes a closure, which would call back into Rust from inside a foreign transaction. | **Compare and swap**, with the merge run again on a miss. That is one `UPDATE ... WHERE` in SQLite. |
| Writes | A direct write can end in `OutcomeUnknown`, whose entries the caller must keep and send again. | **Through the outbox**, but for those that it cannot take. |
| Python's types | The generated source is annotated, but sets each variant at run time. `mypy --strict` gave 12 errors on the tests, such as `"Event" has no attribute "commits"`. Written stubs would repeat the interface. | **Stubs printed from the installed module**, committed, and compared in CI. |

**Wrong guess.** That the generated Python needs no stubs.

**Shown.** The wheel is installed in a new environment outside the checkout, and runs against three real replicas. The guide's bot goes through 31 kills with each answer once. Kotlin runs one story on a JVM.
Swift is only generated: no compiler for it was at hand.

**A join from Python takes 1.25 to 1.42 times as long as one from Rust**, against a goal of 1.5. The medians of 300 were 8.8 and 11.7 ms against 7.1 and 8.5 in a new group, and 7.6 and 9.9 against 5.3 and 7.8 with 20,000 members (`clients/python/tests/measure_door.py`, two runs on a busy machine).
Python's also makes a phrase's keys, and saves the group through a store written in Python. Loopback is the worst case for the ratio.

Building the wheel from cold took 12 core-minutes, much of it for the generator.
