# K58: a home ended a tail that should stay open

**Fixed.** One case was a stated limit for a time: see [the last section](#the-limit-is-closed).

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

**Runs.** In seven runs of the checker with faults after the fix, `stays_open` broke once in 5,168 checks, for a tail that was 0.1 s old. That run did not log the place.

**Tests.** `server/open_tails.rs`, `late_tails::a_tail_whose_backfill_all_replicas_refuse...` and `released_groups::a_tail_through_a_home_stays_open...`.
Each failed without its fix, but for the one of an authority that ends every subscription, which guards the bound.

## Two more causes

A later tester of the record, a model, saw nine such endings in five runs. Four tails were under a second old, and five ended together with others at one replica.

| Cause | Fix |
|---|---|
| All three replicas of a home were cut off, and a fellow's ping was the first to get through afterwards. A replica that had already used its retry, for a user's check, yielded on that and ended its tails. The times of one of the tester's runs fit: the cut was over 0.8 s before. | A fellow's first yes always has this replica dial anew, and wait as after a user's check |
| Grants cross the trunk, and a snapshot does not. Grants from before the user joined or left a circle reached a tail that was opened after it. Found by reading: no run has shown that the young tails ended so. | A tail takes no grants whose sizes are below its snapshot's heads |

**Runs.** Four runs of two minutes with a build that logs each ending, before these fixes, had one in 1,839 checks. Its replica was cut from the authority while a fellow was not.
That is the yielding of K48, which sends the user to a replica that works. The checker's rule does not excuse it, and it stays.

Two runs after the fixes had no ending in 1,066 checks, which is too few to show much.

**Wrong guesses.** A sibling that does not know the tenure yet never showed in those logs. Nor did the authority's dropping of a group end any tail.

**Cost.** A replica that stays cut off after its fellows are back yields later, by as long as the outage had lasted, up to 10 s.

**Tests**, both seen to fail first: `carrying::a_tail_stays_open_although_a_fellow_is_first...` and `open_tails::a_new_tail_is_not_ended_by_grants...`.

**The limit.** Old grants that merely lack the new circle, while no other stream has grown, look just like a removal from it. So do empty ones. The tail ends, and is opened again at once.
To tell them apart, a grant would have to say how new it is beside a snapshot that another replica cut, and a number that the group shares would count hidden circles. One for each member would not, but it would be stored with every member and sent with every snapshot, to save one reopening. To ignore such grants would leave a removed reader's tail idle until its spot check.
`late_grants_in_a_quiet_group_end_a_new_tail_at_most_once_and_cost_no_commit`, in `server/open_tails.rs`, holds it to that.

## An attempt to refute the limit

By a model that did not write it, from the code. **The limit is true, but it is a choice: two designs would close it with no count for each member.**

| Design | Cost |
|---|---|
| Grants name each stream that the reader has lost, with the position of the removal. The reader may know both. A stream that is merely missing is then old news. | A field on the trunk. The authority must remember a stay that began and ended between two grants, also on a new trunk. |
| The home asks for the reader's grants again, from a confirmed view, and ends the tail only if those lack the stream too | A message, and a round trip that the reopening takes anyway |

A session hides the reopening, so neither is worth its protocol. The manual's argument said that only a count could tell, and now names these.
The test allowed one snapshot or two, so it would have passed without ever meeting the case. It now needs two.

## The limit is closed

The second design needed no new message. A backfill is answered from a confirmed view, and only for a member. So when a tail's first grants lack one of its streams, the home asks for that stream's last commit in the user's name.
If it comes, the grants were old, and newer ones follow. If not, the tail ends as before. Nothing is delivered meanwhile. Grants come in order, so later ones need no question.

**Cost.** One round trip to the authority before such a tail goes on, or ends. Grants that are empty still end a tail at once: they may be a block.

**Test.** `late_grants_in_a_quiet_group_do_not_end_a_new_tail`, seen to fail with two snapshots. It is the former test of the limit, which demanded two.
