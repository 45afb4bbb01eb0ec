# K209: a TypeScript `submit` that had failed went on sending, and its entries were saved out of order

**Fixed.** Found on real processes by the model that tested [K208](K208-a-message-fails-the-removals-before-it.md)'s fix. Release 0.3.0 has it too.

**How it showed.** A program submitted 100 messages to a full server, and repeated that as the manual says. Once there was room, the history read 45 to 99, and then 0 to 44.

**Cause.** A call ends at its first entry that fails, but the others stayed in the queue. They landed ahead of those that were submitted again.

**Fix.** Whatever the failure, an entry leaves the queue once every call that waits for it has failed. Rust's `submit` is one request, so it has no such rest.

**Test.** "a submit that has failed sends no more of its entries, so a repeat keeps their order" in `writes.test.ts`, which gave 3, 4, 5, 1, 2 before.
The tester's script passes, and so does its control.

**Cost.** On a full server, a removal behind a message in the same `submit` is not saved. That call threw before as well.
