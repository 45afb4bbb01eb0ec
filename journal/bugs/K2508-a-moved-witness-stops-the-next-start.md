# K2508: a moved witness stops the next start of each server that names it

**Fixed, for a witness that moves a replica at a time.** A model found it by reading. A later run on real processes moved a witness's three replicas, and the server that named it served nothing after its next restart. Until then nothing had shown it.

**Cause.** A witness's addresses were only in configs.

**Fix.** The first log's leader asks the witness for its card every 10 s, and has the log keep those addresses beside the config's. If the witness does not answer, `status` says so and `GuildhallWitnessUnreached` fires.
One that moves wholly within 10 s, as one of a single replica does, still needs a change of `witness`.

**Cost.** One more small call every 10 s.

**Tests.** `a_server_starts_although_all_replicas_of_its_witness_have_moved` and `status_names_a_witness_that_does_not_answer`.
