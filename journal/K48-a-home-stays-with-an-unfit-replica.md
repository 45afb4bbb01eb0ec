# K48: A home stays with a replica that cannot do the job

**Open. No fix has been tried.** Found by the testers of homes and of the record, both models, with their scripts `home/03` and `record/2b`.

## How it shows

One replica of a home of three loses its links to users and to the authority, and keeps those to its fellows. For a minute every write of a
user who cannot go direct fails as `Unreachable`. Apart from this, a cut between two of the authority's replicas leaves the one with a
home's trunk some logs, but not the group's. A commit then takes 4 s to reach a tail through that home.

## Cause

A home's replicas all go through the first that is running. Its `Outage` is only passed on to users, and the others never try the authority
themselves (`trunk/src/home_end/search.rs`). At the authority, an opening and a ping pass on any one log (`confirm_any`), so the home sees
nothing wrong.

## Expected failures

- `a_home_serves_its_users_while_one_of_its_replicas_has_no_uplink`, in `crates/server/tests/known/lost_replicas.rs`
- `a_home_takes_its_trunk_from_a_replica_that_cannot_serve_the_group`, in `crates/server/tests/known/lost_replicas.rs`

Also run once with the trigger left out. If the home's replica loses all its links, the writes are saved. With the cut at a replica that the
home does not prefer, commits come within a second.
