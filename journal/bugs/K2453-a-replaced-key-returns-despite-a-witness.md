# K2453: a replaced key returns despite a witness

**Fixed.** Found by a tester of the operator's tools, a model, in two stories. A restored home that governs no group took a stolen key again. So did any server whose witness had been restored before it.

**Cause.** Four exemptions. A server with no group asked no witness. A process remembered for good what it had left. Keys were taken back only if the log knew that it had gone back, and only from the witness that was named.

**Fix.** A server and its witness keep the same replacements. At each start, at `confirm silence` and every 10 s it compares a digest with each witness that it names or lists, and each side takes what it lacks. The tests are in `saved/witnessed_keys.rs`.

**Cost.** One more call to the witness in a start, and every 10 s. A witness of 0.7.0 knows no digest, and sends all its pages each time.
