# K48: A home stays with a replica that cannot do the job

**Open. No fix has been tried.** Found by the testers of homes and of the record, both models, with their scripts `home/03` and `record/2b`.

## How it shows

One replica of a home of three loses its links to users and to the authority, and keeps those to its fellows. For a minute every write of a
user who cannot go direct fails as `Unreachable`.

## Cause

A home's replicas all go through the first that is running. Its `Outage` is only passed on to users, and the others never try the authority
themselves (`trunk/src/home_end/search.rs`).

## Expected failures

- `a_home_serves_its_users_while_one_of_its_replicas_has_no_uplink`, in `crates/server/tests/known/lost_replicas.rs`

Also run once with the trigger left out. If that replica loses all its links, the writes are saved.

No test shows the other way in: a trunk stays at an authority's replica that serves some logs but not the group's, because an opening passes
on any one log.
