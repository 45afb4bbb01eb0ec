# K1650: pages can slow a join on a narrow link

**Open.** On a simulated link of 10 Mbit/s, sixteen readers of pages take a join from 54 ms to 186, for 8 of 12 seeds. The test had passed by its seed. The cause was not traced. The figure is always the same, which points to a timer.

**Expected failure.** `pages_give_way_to_a_join_on_a_full_link`, in `crates/server/tests/server/whole/paging.rs`.
