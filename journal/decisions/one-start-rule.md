# One start rule

**Problem.** A clean stop with a witness made no jump, and three more exemptions skipped the witness: K2404 and K2406. The rule is now that enough voters starting together always jump, and always ask.

The hard part is a replica that ran on. It must wait too, and a replica that restarts alone beside a dead witness must not.

| Option, weighed by reasoning | Verdict |
|---|---|
| The leader takes no batch until the witness has answered | The run itself is a batch, and so is a hold. Accounts would stop too. |
| A new command that says that a restart is recorded | It outlasts all processes. But it cannot be used until all replicas have the release, so a second way would be needed meanwhile. |
| **Each process keeps the restarts after which a run was recorded, and compares them with its views** | Chosen. A fellow's word stays, since that fellow first catches up with all restarts. |

A write that waits in a log when the voters start is committed after the jump, and may reach tails before the witness is heard. It gets no receipt until then, and its position is new.

## Two starts from one snapshot

They reached the same terms, so a replica that held one branch could not tell the other from it ([K2405](../bugs/K2405-a-learner-was-ahead-of-a-rollback.md)).

| Where a restart's term comes from | Verdict |
|---|---|
| A draw by each finder | Each would depose the last one's leader, and name another restart. |
| The clock's second | Two starts in one second collide, and clocks that differ elect twice. |
| **The sum of the microseconds at which the voters' processes first spoke** | Chosen. Every letter has had that number, so all finders get the same with no new field. |

I also counted a replica's own watermark as committed, so that a learner that was restarted would notice. I took that out before it ran: an old disk with an uncommitted end hears a later watermark of its own from its peers, and would have held a healthy server.
