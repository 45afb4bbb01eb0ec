# K1942: users never learn their home's new addresses

**Fixed.** Found by a tester, a model, at `d4c57eb7`, in three runs of three. Nothing is lost.

1. A user registers at a home of three replicas, which governs none of their groups.
2. Its operator moves the replicas to other addresses, one at a time, as the manual says. After each step the user sends a message and runs `key sync`.
3. Once the last first address has gone, `key sync` and `key replace` exit 3. Other commands go direct.

`register` with the new addresses mends it. DNS names avoid it.

**Cause.** A profile takes its home's addresses only from the card in a group's chain, so only if the home governs one of its groups. No answer of a home carries its card.

**Fix.** Any server gives its card on request, and both libraries have a call for the home's. The command line asks at `key sync`, and after any command on a group if it has not for 10 minutes.
To send the card with each of a home's answers would cost every join some 200 bytes, or a serial in every request. A device that is off for the whole move still needs `register`.

**Test.** `placing::a_user_follows_a_home_that_moves_one_replica_at_a_time`, which was the expected failure.
