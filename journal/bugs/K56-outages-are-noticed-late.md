# K56: an outage was noticed late

**Fixed**, last of all for [a new trunk](#a-new-trunk-after-an-outage). Found by a model that read the manual, and in other ways by testers, models too, with their scripts `record/3`, `older/46`, `47` and `51`, `2a-lone-writer-waits` and `2b-stall-then-cut`.

## A home's second outage

It took 13 s to notice, where the first took 2. The home first dialled the authority's spare replicas during the first outage, and took the wait for its end as their round trip. A replica that falls
silent before it has any estimate now starts from a fellow's. One that really is much farther learns that from its pings.

The test is `replicas_that_were_first_called_in_an_outage_do_not_hide_the_next`, in `trunk/src/home_end/tests.rs`, and failed without the fix. That borrowing has since given way to the next section's fix. `record/3` passes, with and without its control.

## A new trunk after an outage

After that fix `record/3` failed once, at a load average of about 25. `send` took 2.4 s in the first cut and 13.3 s in the second, and `tail` was as late. It then passed 14 runs of 14, and as many on an earlier build.
Some processes of such runs had been killed by accident about 5 s after its first cut. Whether one was its own is not known, but the first row below matches it.

A model varied the script, and found three ways that repeat. The times are of `send` in the last cut, where 5 s are promised. `tail` was about as late, at worst 15.4 s. Every such `send` succeeded.

| Before the last cut | `send`, in seconds |
|---|---|
| A cut of 12 s, and 5 s later the home's replica with the trunk is killed. Then 70 s of use. | **12.1 to 13.4**, in all 8 runs |
| The same with another of the home's replicas | 1.6 to 1.8, in 7 |
| The same with one of the authority's | 1.5 to 1.9, in 9 |
| The one with the trunk is killed with no cut before. Then 16 s of use. | 2.0 to 2.4, in 4 |
| The home restarts in a cut, which ends 0.8 s after the home is healthy. Then 70 s of use. | **12.8, 13.1, 13.5, 13.6** |
| The same, ending after 3 s | **5.2** |
| The restart with no cut | 2.0, 2.1 |
| A cut of 8 s, and then nobody uses the home for 45 to 110 s, so its trunk closes. Then 8 s of use. | **8.8, 9.0, 9.0, 13.6** |
| The same with a cut of 12 s | 2.0, 2.2, 2.2, 2.4 |
| The same with no cut | 2.2, 2.3 |

**Cause,** from the code and the test below. The real servers' estimates were not read. A `HomeEnd` that is new, or has so far gone through a sibling, has no estimate to borrow.
It starts each replica from the time that the last connection to it took (`Path::round_trip`). A home's other replicas make such connections in an outage, as scouts.
One that waited for a cut to end took a second or more, which gives a timeout of 2.1 s. Answers to requests are not samples, and spare replicas are not pinged on a quiet trunk, so use does not correct it.

In the state machine alone, the home then said that it was cut off after 8.7 s, and after 1.7 s if its connections had opened at once.

**Fix.** No wait for an outage is taken as a sample, in either of the two places that did.

- The network applies Karn's rule. If the kernel sent a connection's first packet again, the round trip is the shorter of that wait and the handshake that follows. A path of over a second repeats its first packet too, and so still gets its measure.
- A `HomeEnd` with no estimate took the whole time of the opening that was first confirmed. It now takes the network's figure. So it no longer borrows a fellow's.

| Option | Why not |
|---|---|
| The kernel's own estimate, by TCP timestamps | By reading, after a cut of only the way back it echoes the first packet, and includes the wait |
| Always the shorter of connection and handshake | It comes a round trip later. From about 500 ms a new trunk would take all three replicas for silent meanwhile. |
| The shortest connection ever | A new process has only the one |

On real processes, a home was restarted in a cut, a `send` made it dial, and the cut ended 0.8 s later. In the next cut, 70 s on, `send` took 12.1 and 13.6 s on 0.4.0, and 2.2 and 1.6 s with the fix, in a debug build.
Without that `send` both passed. So did both when one of the home's replicas was killed after a cut, once for each replica, so the table's first row was not reproduced. The rows of an idle home were not run again.

The tests are `the_wait_of_a_connection_for_a_cut_to_end_is_no_round_trip`, in `net/tests/loopback/failures.rs`, on real sockets, and
`connections_that_waited_out_an_outage_do_not_hide_the_next_from_a_new_trunk`. That was the expected failure, which gave the state machine a false round trip. It now lets the first calls wait out the outage.

Of the other variations, one run took over 5 s. Its cause was not looked into.

| Variation | Runs | Slowest `send` |
|---|---|---|
| A first cut of 0.5 to 13 s | 46 | 2.0 s |
| One of the authority's replicas is dead | 3 | 2.0 s |
| One of the home's replicas stalls for 3 s in the first cut | 3 | 1.9 s |
| A tail is opened in the first cut, at a home that was idle for 40 s | 4 | 1.7 s |
| In place of the first cut, three to five cuts or stalls of 1.2 to 2.8 s | 14 | 3.1 s |
| The home's replica with the trunk stalls for 0.5 or 1.5 s, within 2 s of the start of a second cut that comes 16 s after the first | 24 | **6.7 s** once, 4.0 s once, else 2.4 s |

## A single cut

After a firewall began to drop all packets between a home and the authority, one user's `send` took 6 to 17 s, where 5 are promised. A relay that falls silent did not show it.

A connection counted all that its peer had ever acknowledged as new progress, the first time that it had a backlog. A cut makes one, since it shrinks the window. So the home took the cut itself for a byte from the
authority, voided its users' check, and drew the next ones ever later. Only what was acknowledged since the last look counts now (`net/src/gauge.rs`). The drawing of checks, which had been suspected, is unchanged.

| `send`, on a busy machine | Before | After |
|---|---|---|
| `2a`, run in turn | 10.1, 16.9 and 17.6 s | 2.2, 2.3 and 2.3 s. Its control took 2.1. |
| `2b` | Over 5 s in 12 runs of 13, by the tester | 1.9 s in both of two |

The test is `a_backlog_that_a_cut_makes_is_no_sign_of_life`, in `net/tests/loopback/failures.rs`, and was seen to fail without the fix.

## A read on a dead connection

A home's connection for history died in silence behind a proxy, and the next read waited 12 to 18 s. A proxy acknowledges packets, so the peer looked only starved of cores.

A read is now sent once more, on a new connection, if its own has brought no byte for 1.5 to 3 s despite pings. A peer that really is so starved gets a handshake and each such read twice.

The test is `a_read_through_a_home_soon_leaves_a_connection_that_has_died`, in `guildhall/tests/cli/dead_connections.rs`, which was the expected failure. `older/46` and `47` pass.

## An idle tail at a frozen replica

It took over 30 s to leave, where release 0.1.0 took 10, since an idle tail is promised a frame only that often.

Both clients now ask the tail's own replica for the chain after 7 s with no frame, and treat 2 s without an answer as silence. Servers repeat `Idle` every 6 s, so only a released one is ever asked.

| Option | Why not |
|---|---|
| Only promise a frame sooner | Every idle tail at a released server would be reopened every few seconds |
| Only ask | A request and a card for each tail, where a status has 6 bytes |
| The transport's own pings | A browser has none |

**Cost.** An idle tail's frames are 86 kB a day where they were 17, before the packets around them, and wake a phone's radio five times as often.

The tests are in `server/tests/server/idle_tails.rs`, whose first was the expected failure, and "an idle tail leaves a frozen home by itself" in `detours.test.ts`. They were seen to fail without the fix.

## Not a fault: `older/51`

It fails in most runs, at its last step: a tail that is opened just after a split has healed goes direct. With a pause of 1 to 5 s before that step it passed in six runs of six.
The home has not yet dialled again, and truly says that it is cut off. The tail misses nothing. It goes back by [rule 9](../../docs/spec/protocol.md#routing), which takes up to two minutes: in one run 55 s, and in another more than the 70 s that were watched.
