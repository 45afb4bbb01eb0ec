# K78: The seals of many circles choke a slow link

**Open. No fix has been tried.** Found by the tester of what clients are told, a model, with their script `returns/3`.

## How it shows

A group of 4,000 circles is copied over 300 kbit/s in under a minute, and released. Nobody then serves it for the two minutes of the test.

## Cause

By reading, the seals go as `Pace::Urgent`, which has no window (`authority/src/handoff/sender.rs`). All their fragments share the link,
none is acknowledged within 10 s, and all are sent again.

## Expected failures

- `the_seals_of_many_circles_cross_a_slow_link_that_has_carried_the_copy`, in `crates/server/tests/known/stranded_groups.rs`

Also run once with the trigger left out. With 240 circles the group is served.
