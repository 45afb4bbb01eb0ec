# K184: a distant home is slow to say that it is cut off

**Open on an idle link.** Elsewhere the wait is 5 s, or 3 s and 16 round trips if that is longer. A model found it while tracing [a timed test](K70-tests-that-rest-on-timing.md#a-home-that-is-cut-off). The manual said that the users of such a home are going again within 5 s.
These are the slowest of 20 tails, on simulated time, with the home and its users equally far from the authority. It was not shown on real packets.

| Round trip, ms | 20 | 80 | 150 | 200 | 300 | 500 |
|---|---|---|---|---|---|---|
| Seconds | 4.5 | 4.3 | 4.8 | **5.4** | **7.1** | **10.2** |

## Cause

By reading, every step waits for the one before: a ping, the other two replicas in turn, a user's `Attest`, and those two replicas again. Each lasts a timeout, which begins at three round trips.
The tails then spread over 2 s and connect.

No fix was tried. To call the replicas side by side would save two of the timeouts, but changes what every outage costs an authority.

## Test

`the_tails_of_a_distant_home_that_is_cut_off_are_going_again_in_the_promised_round_trips`, in `crates/client/tests/client/routes.rs`, holds four distances to the limit. As an expected failure at 300 ms it took 6.8 to 7.2 s in 30 seeds.

## An attempt to refute the limit

By a model that did not write it. **The bound was false as stated, and is corrected. The argument stands.**

It left out a link that was idle, which is pinged only every 5 s. These are the slowest of 20 tails on simulated time, and the worst of five moments of the cut. A home of three replicas was no slower.

| Round trip, ms | 20 | 80 | 125 | 150 | 300 | 500 |
|---|---|---|---|---|---|---|
| Stated, s | 5 | 5 | 5 | 5.4 | 7.8 | 11 |
| Just after a commit | 4.4 | 4.7 | 4.6 | 4.8 | 7.1 | 10.5 |
| After 20 quiet seconds | **8.5** | **8.3** | **9.2** | **8.6** | **9.7** | **11.6** |

The client's manual allowed 4 s more for that, which 125 ms breaks too. Both now say 5 s, and the test has the quiet cases. With real processes on loopback, ten tails took at most 4.5 s in six runs just after a commit.

No design gives 5 s at every distance: a timeout, a user's check and a new connection are some nine round trips. But calls side by side cost an outage of all three nothing, since each is called anyway.
They cost a handshake only when one replica fails, and the second pair could be called together for free. That would save about 3 round trips of 16, and close nothing.

## The idle link is a bug

Its 5 s more are the price of few pings, and no impossibility, so the promise no longer allows them. No fix was tried. The expected failure is `the_tails_of_a_group_that_was_quiet_are_going_again_in_five_seconds`.

## The expected failure passes

The slowest tail of a quiet group now takes under 5 s at all twelve moments of the cut, so that test is an ordinary one, and the one of 9 s is gone. Nobody set out to fix it, and the cause is not traced.
With [agreed heads](../decisions/agreed-heads.md) built in it took over 5 s again, so the row stays.

## It had not gone

With real processes and two readers at each home, 11 of 18 homes took over 5 s, and up to 8.3. The test has twenty readers, whose spot checks probably keep the trunk busy.
With two it fails as before, and is the expected failure `the_few_tails_of_a_group_that_was_quiet_are_going_again_in_five_seconds`.
