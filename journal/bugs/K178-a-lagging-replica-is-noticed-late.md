# K178: a replica that lags by two seconds can take four to say so

**Fixed.** Found by the model that made the attempt at [K67](K67-two-faults-lose-commits-silently.md), and met again without that change.

**How it showed.** `recovery::a_replica_that_falls_seconds_behind_its_log_stops_saying_that_it_serves` failed when the timing of a start changed. The replica had stopped serving,
but still called its log ready.

**Cause.** It looked for a lag of two seconds only every two seconds, so it found one after two to four. That raced with the finding of a slow disk.

**Fix.** It looks every second, and compares with what it knew two looks ago. So it finds the same lag after two to three seconds.

**Test.** That one, unchanged.

**Cost.** One more look at each log's status every two seconds. A lag of three to four seconds is now always reported, where it was by chance.
