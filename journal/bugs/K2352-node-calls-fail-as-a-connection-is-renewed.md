# K2352: Node's calls fail as a connection is renewed

**Fixed in part.** Found by the case `league/8`, which registers accounts 32 at a time over one `PinnedTransport`, at a home of one replica. Nothing is lost.

A server ends a user's connection after a burst of calls, to free its tables. Calls that met that ended with `REFUSED_STREAM`, and `register` threw `Unreachable` after about 500 accounts. The transport now repeats those.

The case still fails, in three runs of three, after 5,400 to 7,300 accounts in the two that were counted. One of those had made 165 connections. Some calls end with "Premature close", and the rest get no answer in their 20 s, while the server is healthy. Node warns of listeners that wait for a socket to connect, so the calls may have been given to a connection whose socket had closed. That was not traced.
0.6.0 made 8,400 accounts with no error, in one run that was then stopped.

It is a race on real sockets, so it has no expected failure.
