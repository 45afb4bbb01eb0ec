# K2184: opening night collapses

[The run](../runs/opening-night.md#the-whole-at-889dc763) has what was seen. The links of the authority's replicas were full of small packets, and the logs' calls waited among them.
[Giving way to the log](../decisions/giving-way-to-the-log.md) has the trace, the servers' mends, and what is left.

**Test.** `a_rush_through_many_homes_that_fills_the_links_is_served_and_ends_with_its_load`, in `crates/server/tests/server/bounded/full_links.rs`.
