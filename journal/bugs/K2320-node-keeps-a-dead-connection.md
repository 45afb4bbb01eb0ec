# K2320: Node keeps a dead connection for good

**Fixed.** Found by the outside check: after a server was killed, 30 joiners got no answer from it for two minutes of its health.

**Cause.** A call that is given up has its connection pinged. If any byte came in the next 5 s, the timer did nothing and was not set again. No pong came, so no later call pinged either, and Node 20 reported no close.

**Fix.** The timer repeats for as long as bytes come. The test, seen to fail, is in `clients/typescript/test/connections.test.ts`.

That alone left 35 of 150 users out: the session was destroyed, but with no close it stayed in the pool. It is now taken out at once. The finder's script showed that in 14 rounds. No test in CI does, since a relay cannot make Node's socket stick.

Beside it: a server ends a user's connection after a burst, and a call that it had not seen yet failed if the server had one replica. HTTP/2 promises that such a call was not processed, so it is now sent again on a new connection.
