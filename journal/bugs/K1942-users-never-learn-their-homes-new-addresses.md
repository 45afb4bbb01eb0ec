# K1942: users never learn their home's new addresses

**Open.** Found by a tester, a model, at `d4c57eb7`, in three runs of three. Nothing is lost.

1. A user registers at a home of three replicas, which governs none of their groups.
2. Its operator moves the replicas to other addresses, one at a time, as the manual says. After each step the user sends a message and runs `key sync`.
3. Once the last first address has gone, `key sync` and `key replace` exit 3. Other commands go direct.

`register` with the new addresses mends it. DNS names avoid it.

**Cause.** A profile takes its home's addresses only from the card in a group's chain, so only if the home governs one of its groups. No answer of a home carries its card.

**Expected failure.** `placing::a_user_follows_a_home_that_moves_one_replica_at_a_time`.
