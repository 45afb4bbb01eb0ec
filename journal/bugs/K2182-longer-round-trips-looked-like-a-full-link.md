# K2182: longer round trips looked like a full link

**Fixed.** In a quarter of opening night, on 56 machines, every user's round trip rose from 0 to 40 ms. The large homes' fronts then sent a sixth of what they could, and some 40,000 tails went direct and stayed there.

**Cause,** shown in a model and not traced on those machines. A write is judged by its connection's quickest round trip, which Linux keeps for five minutes. So every write was late, and the rate fell to its floor. [K1983](K1983-tails-lag-on-the-long-haul.md)'s fix did not mend that.

**Fix.** A limit under which nine writes in ten stay late for 2 s is given up. Connections from before are then not listened to, until five minutes have passed or they are prompt again.

To judge by the smoothed round trip was not built: on a link that is truly full it takes in the queue within a few writes.

**Cost.** A link that other programs keep full is no longer left to them.

**Test.** `readers_whose_ways_all_grow_longer_get_all_of_a_wide_link`, in `flow/src/link_rate.rs`. Before, it carried 256 kB/s of 20 MB/s.
