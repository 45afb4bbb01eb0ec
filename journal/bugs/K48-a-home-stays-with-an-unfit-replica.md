# K48: a home stayed with a replica that could not do the job

**Found by** the testers of homes and of the record, both models, with their scripts `home/03` and `record/2b`.

**How it showed.** A trunk led to a replica that had lost one of its logs, and tails got commits only every 5 s. And when the first replica of a home lost its uplink, users who could not go direct were cut off.

**Cause.** An opening and a ping passed on any one log. A home's replicas went through the first that was running, whatever it could reach.

**Fix.**
- At the authority, a replica that [yields](K46-a-dead-history-disk-keeps-the-lead.md) closes its trunks, and refuses openings and pings. It keeps the lead of its other logs: after a cut between two leaders, passing them on would repeat every half minute.
- At the home, a replica that has had no byte from an authority has its fellows ping it (`home/src/scout.rs`). A yes counts as a user's check does. If the replica is still cut off after that, it sends its siblings, requests and tails elsewhere.
- A lookup whose hint does not answer is made again by a second replica. Otherwise nobody could join a new group through that home.

**What failed.** First each sibling tried the authority itself whenever the trunk's replica reported an outage. That made 65 calls in 12 s at an authority with no quorum, where 36 are allowed, and broke two
more tests, one of them of the 3 s in which a home says that it is cut off.

**Cost.** While an authority is wholly silent, two more pings from each home after 1 s, 3 s and then every 8 s. A lookup whose hints are all dead makes twice the calls and can take twice as long. A lost uplink still costs a few seconds:
the script's write ended 4.8 s after the cut, and 1.1 s in its control.

**Tests.** `server/lost_links.rs`. All three fail with the fixes switched off. Both scripts pass with and without their controls, and `home/03` also with a refill in place of the cut.
