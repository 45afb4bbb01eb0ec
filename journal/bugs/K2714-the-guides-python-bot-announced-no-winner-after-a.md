# K2714: the guide's Python bot announced no winner after a restore

**Fixed.** A tester, which was a model, found it (`clients7/03`).

**Cause.** It looked for a circle's creation at position 0. After a loss a new stream begins higher.

**Fix.** It reads the first commit of the whole span.

**Test.** Only the case shows it.
