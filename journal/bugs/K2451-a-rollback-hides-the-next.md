# K2451: a rollback hides the next one

**Fixed.** Found by a tester of the operator's tools, a model. After a restore the server's time stayed behind. Its witness dropped each new run as older than those that it had, and the server took them for recorded. A second rollback then served without a saved message.

**Cause.** Three things went by a tick's time, which goes back with the disks: the witness's ranking, the server's check of the answer, and `Ticks::settled`. The last blinded a server after a plain rollback too, which the tester had not tried.

**Fix,** under `Rule::BeginningsRise`. After a hold, `Tick::began` is later than every tick that has been shown, and than the last `began`, which a backup now keeps. Runs rank by `began` and then by time, and an answer must have one of that rank. `settled` then need cover nothing of the future.
The test is `a_second_rollback_shows_although_the_first_has_left_the_servers_time_behind`.

**Not taken:** keeping runs in the order of their arrival. Anyone can fetch a server's ticks and show them to a home again, so three old ones would push out the proof.

**Cost.** A witness of 0.7.0 still ranks by time. A server whose time is behind therefore counts it as silent, until the time is confirmed.
