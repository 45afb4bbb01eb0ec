# K2806: a channel of which nothing was delivered was blank

**Fixed.** A tester, which was a model, found it (`page7`, 10), and another the same after following a channel again.

**Cause.** Only commits drew a timeline, and only a row set a read marker. With no marker, later messages passed for the channel's past.

**Fix.** Once the session has caught up, an empty timeline loads its last screen or draws its floor. An empty channel is marked as read at its head.

**Tests.** `channels.test.ts`.
