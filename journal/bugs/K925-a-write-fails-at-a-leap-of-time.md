# K925: a write fails when the server's time catches up

**Open.** Found by the author of K67's fix, a model. After an outage of over 10 minutes with no witness, the server keeps its old time for two minutes. A client that heard that time then signs a deadline which has passed, and gets "outcome unknown" once.
Release 0.5.0 did so only when an operator confirmed a time.

**A possible fix,** not yet tried: settle `DeadlinePassed` by reading the stream, as the outbox does, and sign again. The expected failure is in `crates/server/tests/known/late_losses.rs`.
