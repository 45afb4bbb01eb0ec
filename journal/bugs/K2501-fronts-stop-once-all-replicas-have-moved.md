# K2501: fronts stop once all replicas have moved

**Fixed.** Found by two testers, both models. After the third of three moves, each by the manual, every front served nobody until it was restarted.

**Cause.** A front called only the replicas of the config that it started with. So did its home's trunks, and the table by which a process calls its own server.

**Fix.** A replica sends its [lineup](../decisions/one-lineup.md) with the directory, and again at each change. A front that has missed every move asks where its reloaded config says.
A replica's own home follows the lineup too, so the manual's last step, a restart of everything, is gone.

**Cost.** A change of replicas reopens those of a home's trunks whose way has changed. Tails stay open.

**Tests.** `fronts_follow_their_replicas_and_their_readers_miss_nothing`, `a_front_that_has_missed_every_move_finds_the_server_by_its_reloaded_config` and `a_homes_tails_go_on_at_every_replica_and_share_one_trunk_after_each_change`. The simulation used to restart a front at each change, and no longer does.
