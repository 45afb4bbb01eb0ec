# K371: a session of heads that is removed gives up the messages that it skipped

**Open.** A model reproduced it while it built [light tails](light-tails.md). There is no expected failure, since the manual says both things.

A `Heads` session is removed from a stream, and its user later returns. A resume does not deliver the messages that the session had passed over, though `history` has those above the new floor.
The libraries' pages describe that. The protocol's page says that a stream which is read skips nothing readable.

A mend was tried and taken back: one cursor cannot say that the removal was delivered and earlier messages were not.
