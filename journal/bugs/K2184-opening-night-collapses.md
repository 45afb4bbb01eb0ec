# K2184: opening night collapses

[The run](../runs/opening-night.md#the-whole-at-889dc763) has what was seen. The links of the authority's replicas were full of small packets, and the logs' calls waited among them.
[Giving way to the log](../decisions/giving-way-to-the-log.md) has the trace, the servers' mends, and what is left.

**Test.** `a_rush_through_many_homes_that_fills_the_links_is_served_and_ends_with_its_load`, in `crates/server/tests/server/bounded/full_links.rs`.

**Still open** where the links are far too narrow, or users' own dials fill them. The expected failure is `a_rush_through_homes_leaves_the_logs_serving_however_narrow_the_links`, in `crates/server/tests/known/swamped_servers.rs`.
With five seeds its replicas were down for 29 to 52 s in all, and every joiner was in after 38 to 48 s.
