# K208: on a full server, TypeScript's removals fail if a message follows them

**Fixed.** Found by the tester of the clients, a model, on real processes, with a control that passed. Release 0.3.0 has it too.

**How it showed.** A program banned, purged and sent a message without awaiting each. All three threw `OutcomeUnknown` with `Full`, and nothing was saved.

**Cause.** A full server turns away a whole request that holds a message, and the client blamed the request's first write.

**Fix.** As in Rust, each write of such a request is sent again by itself, in order, and only its own refusal fails it.
Telling removals from messages in the client was not built: it would repeat the server's rule.

**Test.** "a full server's refusal of one write does not take earlier ones with it" in `writes.test.ts`, which failed before. The tester's script now saves both removals.

**Cost.** One more round trip for such a request.
