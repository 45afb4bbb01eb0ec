# K36: bursts, outages and many tails failed writes

**Found by** the tester of the clients, a model, and by an earlier list of faults.

| How it showed | Cause | Fix |
|---|---|---|
| Rust: 20,000 writes after a quiet minute made 20,197 requests, and most failed | Each asked for the time | `Turns`: one asks, and the rest find the time fresh |
| TypeScript: in an outage the n-th write waited n times 20 s. Rust's `submit` did the same. | Each waiter made its own check of receipts, in turn, outside its time limit | `Turns` in both. Behind a check that fails, a call ends at its own limit. Behind one that succeeds it only waits. |
| TypeScript: a burst took 126 s and failed half its writes, if anyone else had written once | Room for receipts was made once for each call, so all passed before the first receipt came | It is made for each request. A run with a hole is not hashed. |
| Both: a write that waited over two minutes for a slow link passed its deadline unsent | It was signed at its call | An entry that only the library has seen is signed anew when it leaves, if it is a minute old |
| Both: with 256 tails on a connection, any other call to that replica waited for good | A user had one connection for each address and lane | A further one is opened |

A TypeScript `write` that never left now throws its cause, and not `OutcomeUnknown`.

**Tests.** `patience.rs` in the client's tests and `patience.test.ts`; all were seen to fail without the fix. `a_user_whose_connection_is_full_of_tails_opens_another` in `net`.

**Scripts.** The tester's `clients/10`, `11` (20,000 writes in 6 s) and `17`.

**Wrong turns.** Giving waiters the error of the check ahead would fail a write that was made a second before that check ran out of time.
In Rust, counting all calls towards a connection's room opened more connections for a mere crowd of short calls, so only open replies count.

**Tails that are opened all at once** could still overfill one connection: of 300, the transport opened 256, and the rest waited in HTTP/2's queue for one to end.
A user's call now waits in its link while the connection has 256, and moves to a further connection once 192 of those have turned out to be lasting. So a crowd of short calls
still uses one. The test, seen to fail without it, is `a_user_who_opens_more_tails_at_once_than_a_connection_holds_gets_them_all`. Past 16 connections to one replica, some 3,000 tails, calls wait as before.
