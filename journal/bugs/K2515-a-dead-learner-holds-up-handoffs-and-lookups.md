# K2515: a dead learner holds up handoffs and lookups

**Fixed.** A tester, a model, saw the first once. Another model found the second by reading.

| Symptom | Cause | Fix |
|---|---|---|
| A handoff's source kept its copy, and could not retire, while a learner of the target was down. | It waited for every member. | It waits for those that vote, or are meant to. So does the question whether a start may skip its inquiries. |
| A home could not look a group up while two of its replicas that follow each other were silent. | It asked only two, and counted silence as their answer. | A silent one does not count. |

**Tests.** `a_dead_learner_at_a_handoffs_target_keeps_no_copy_at_its_source` and `silent_learners_of_a_home_keep_nobody_from_finding_a_group`. The second passes on 0.7.0, whose homes ranked only the replicas of their start, and was not seen to fail.
