# Every replica replaced four times

A model ran this once, on real processes of a debug build, on three cores of a busy machine. So its times are no measure of speed.

One server had two fronts, a standby and a witness of three replicas each, and `backup --follow`. Twelve TypeScript users in three groups each wrote about ten times a second, when not waiting, and kept a tail open. A quarter each called directly, had that server as their home, came through its fronts, or had the standby as their home.

Its replicas were replaced twelve times, one at a time, by the manual. Each old one was stopped or killed as soon as `server replicas` had ended. The witness's three and the standby's three followed. Nothing else was restarted, and no other server's config was changed.

| | |
|---|---|
| Receipts | 6,119, all in the history |
| Failed writes | 0 |
| The slowest write | 2.8 s, while the standby moved |
| Tails with a gap, or that ended early | 0 of 12 |
| The backup and the standby | Each had every commit. The backup gave no warning. |
| A restart of all replicas afterwards | Served. An earlier run, without [K2508](../bugs/K2508-a-moved-witness-stops-the-next-start.md)'s fix, did not. |

**Left.** Twenty seconds after the standby's last move, the server still tried its first addresses now and then. That was not traced. The pause of 13 s in a move, which was once seen before, did not recur in these two runs, and so is not traced either.
