# K56: an outage is noticed late

**Partly fixed.** Found by a model that read the manual, and in other ways by testers, models too, with their scripts `record/3`, `older/46`, `47` and `51`.

## Fixed: a home's second outage

It took 13 s to notice, where the first took 2. The home first dialled the authority's spare replicas during the first outage, and took the wait for its end as their round trip. A replica that falls
silent before it has any estimate now starts from a fellow's. One that really is much farther learns that from its pings.

The test is `replicas_that_were_first_called_in_an_outage_do_not_hide_the_next`, in `trunk/src/home_end/tests.rs`, and fails without the fix. In one run of `record/3` the second cut took 1.6 s.

Its control, a single cut, took 2.2 to 2.5 s in eight runs of nine, and **17 s in one**, on a machine with about three times as many runnable threads as cores. It is [still open](#open-a-single-cut). The released program took 2.1 to 2.4 s in
five runs of six, and 6.6 s in one.

## Open: no fix has been tried

The replica that has an idle direct tail freezes. The other two save a message, which has not reached the reader 20 s later. Release 0.1.0 took 10 s. An idle tail is promised a frame only every 30 s, so the client
takes that much silence for normal.

The expected failure is `an_idle_tail_soon_leaves_a_replica_that_freezes`, in `crates/server/tests/known/lost_replicas.rs`. If another replica freezes, the message comes.

A home's connection for history dies in silence behind a proxy, while its trunk lives. The next read waits 12 to 18 s, where a new connection would answer at once. The scripts `older/46` and `47` still
fail so. The expected failure is `a_read_through_a_home_soon_leaves_a_connection_that_has_died`, in `crates/guildhall/tests/known/dead_connections.rs`. If the trunk's connection dies too, the read takes 0.3 s.
By reading, the home gives such a connection up only if nothing on it is acknowledged, and a proxy does acknowledge. A ping beside a late read would tell.

`older/51`, a tail that does not return to its home after a split, passed in one run, but
nothing here was aimed at it.

## Open: a single cut

A tester of the fixes, a model, brought that 17 s about at will, on real processes. The home has three replicas, and a firewall drops all packets between it and the authority. The released program has it too.

| Before the cut | One user's `send` takes |
|---|---|
| Another user of the home has a tail open | 2.1 to 2.5 s |
| Nobody has a tail open, and the user has sent one message a second | 14 to 17 s in five runs of five, and 6.4 s in a later one |
| A tail is open, and the authority's three replicas were paused for 3 s, some 40 s earlier | Over 5 s in 12 runs of 13 |

All the home's replicas notice within 1.4 s, but the first round of `Check`s does not lead to `CutOff`. Why was not traced. The suspects are `path_works` in `trunk/src/home_end/search.rs`, and a `Check`
that misses the waiting request in `home/src/outage.rs`. Then `checkers` gives the draws at 2, 4 and 8 s to the replicas in turn, whether or not anybody waits there, and `reached` waits as long as the
outage has lasted. That predicts 6, 10 and 17 s. The suggested fix is to let each replica with a waiter draw in every early round, and to bound that wait while few are waiting.

**It has no expected failure, since neither harness shows it.** On simulated time, 40 writes took 1.5 to 2.5 s, with and without a tail and the pause. On real processes, with no tail and a relay that
falls silent for servers, 36 took 1.7 to 2.5 s. A relay acknowledges packets and a firewall does not, which may be the difference.
