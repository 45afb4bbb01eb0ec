# K58: a home ended a tail that should stay open

**Found by** the two testers of the record, both models, with their checker's rule `stays_open`.

**How it showed.** A tail through a home ended with `Renew`, and had to be opened again. No commit was missed. After a first fix, which covered only a target that activates late,
the rule still failed in 16 of 35 runs with faults. I had a build log each place that ends a tail, and played two such runs. They showed the first two causes below, and reading showed the others.

| Cause | Fix |
|---|---|
| The group's log could not confirm for 5 s, or a target activated late, while another log could confirm | The authority looks the group up again for as long as the home wants it. It closes the trunk only if a fellow serves that log and this replica does not. |
| The authority dropped the group for want of a reader, while the home's next reader was on its way | The home states the group again, if at least half of its readers came since the last such ending. So a liar cannot make it do that for ever, or for each of many readers. |
| Once 4,096 changes waited on a trunk, it took no more for any group, so the wait was given up | The authority drops those changes, and closes the trunk when the group is there. A home states everything again on a new trunk. |
| All three replicas refused a backfill, or one was busy | The home asks again |

An earlier note said that the third needs a new message on the wire. Closing the trunk is that message, and homes of 0.3.0 understand it.

**Cost.** One move of the trunk for a large home, after a long wait. While one log alone is down at all replicas, its tails are idle, and a user learns of that from a spot check.

**What still ends a tail**, and is opened again at once: a backfill that the authority cannot read from its disk, more than 4,096 groups that wait on one trunk, and the second and fourth cause at a home of 0.3.0.

**Runs.** In seven runs of the checker with faults after the fix, `stays_open` broke once in 5,168 checks, for a tail that was 0.1 s old. That run did not log the place, and the cause was not found.

**Tests.** `server/open_tails.rs`, `late_tails::a_tail_whose_backfill_all_replicas_refuse...` and `released_groups::a_tail_through_a_home_stays_open...`.
Each failed without its fix, but for the one of an authority that ends every subscription, which guards the bound.
