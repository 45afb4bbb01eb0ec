# K200: TypeScript's `pages` does not end on a busy stream

**Fixed.** Found by the tester of the clients, a model, on real processes, with a control that passed. Release 0.3.0 has it too.

**How it showed.** At 20 messages a second and 100 ms for each page, a stream of 3 commits was still being read after 20 s and 133 pages.

**Cause.** It ended only at an empty page. Rust's lowers its end to the head.

**Fix.** TypeScript's does the same. The tester's script now reads one page.

**Test.** "pages end at the head that the first one had" in `live.test.ts`, which failed before.

**Cost.** Commits made after the first page need another call.
