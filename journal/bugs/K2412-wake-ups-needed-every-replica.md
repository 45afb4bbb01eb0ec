# K2412: the first wake-up needed every replica

**Fixed.** Found by the tester of one server's core (`core7/10`), a model.

**How it showed.** With one replica down, the first request for a wake-up was refused with the advice to upgrade the server.

**Cause.** Their set of commands was switched on at its first use, which takes every member's answer. A silent one counted as too old.

**Fix.** A log now [switches its release's set on by itself](../decisions/rules-that-roll.md). Until it has, a silent member that was last known to have the set makes the request `Unavailable`.

**Test.** `wake_ups::a_replica_that_is_down_is_not_taken_for_one_of_an_older_release`.

**Cost.** None.
