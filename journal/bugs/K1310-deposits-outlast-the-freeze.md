# K1310: Deposits outlasted the freeze on a far or thin link

**Fixed, down to 100 kbit/s.** Found by the tester of the handoff's fourth fixes, a model. It came with the fix of [K168](K168-handoffs-show-hidden-circles.md), and was in no release.

On real processes, a group of 1,300 circles could not be handed to a server 1.5 s away: "the target is silent". It failed twice in two runs, and passed with 900 circles, and on the build before K168. In simulated time 128 kbit/s failed too.

| Cause | Fix |
|---|---|
| The first deposit had only what the remainder had left of the freeze's 3 s. | They begin again, once, when the target is ready. At each try would let a target hold the writers for good. |
| Deposits left as urgent requests, half as large again for their parity, and up to 16 side by side. | They take the copy's window, as so many seals do. |

**Cost.** Past 1,024 streams, a target that falls silent once it is ready holds the writers for one more round trip. A lost packet can hold a deposit up.
In that story a writer now waits 8.5 s, and waited 3.9 before K168, in one run each.

**Tests.** `the_deposits_cross_a_link_with_a_long_round_trip` and `the_deposits_cross_a_thin_link`. Both links were seen to fail first.

**Open: 80 kbit/s and less,** where two deposits side by side take over 3 s. The attempt is abandoned, and nothing is lost. On real processes a busy group of that size failed at 128 kbit/s before K168 too.
To count each fragment as progress would close it, if each counted only once. That was not built. The expected failure is `the_deposits_cross_a_link_on_which_two_outlast_the_freeze`.

## Down to 48 kbit/s

**Fixed.** The first deposit now times the link, and no more go side by side than it carries in half of the freeze's 3 s. The expected failure, at 64 kbit/s, passes. A link that cannot carry one deposit of 16 KiB in 3 s is a stated limit.
