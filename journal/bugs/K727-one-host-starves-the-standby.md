# K727: one host that cannot reach the standby starves it

**Fixed.** Found by the tester of rescues, a model, on real processes: the case `rescue/11`.

**How it showed.** The leader of the group's log lost its way to the standby, and its fellows did not. The standby got nothing for 45 s.

**Cause.** Only the leader fed a standby.

**Fix.** While the leader gets no answer, it has each fellow in turn run the feed, for as long as its call to that one is open. It keeps asking the standby itself, and takes the feed back at the first answer.

| Option | Why not |
|---|---|
| Pass the lead on | Not built. Any standby could make it go round. |
| Leave the feed with whichever replica last got through | Not built. After each outage of a standby it would mostly rest with a follower, which cannot see a refill and so erases circles under it. |

**Cost.** A dead standby is called by two replicas in place of one.

**Test.** `feeds::a_fellow_feeds_the_standby_while_the_leader_cannot_reach_it`, seen to fail.
