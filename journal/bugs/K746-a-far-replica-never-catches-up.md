# K746: a replica 100 ms away never catches up

**Fixed.** Found by the tester of the core, a model, with the case `core/03`. Rounds took 40 to 59 s, and a purge lets the log wait only 15 s.

A round asked for each stream by itself, 8 at a time. That is 80 streams a second at that distance, however fast the link.

It now asks for the streams that lack 1,024 slots between them in one request, whose answer is bounded by 1 MiB like any other. The case catches up in 2 s, in a debug build. That is so soon that its own check of the load, which comes in bursts of a second, failed in two of three runs. A copy that measures the load over 10 s passes, as does its control.

Not built: more single requests at once, since each may bring 1 MiB and nothing says beforehand which will. Nor a follower that keeps the entries after its manifest, which would leave the first round as slow, and keep purged text in a second place.

The test is `far_refills::a_round_of_a_refill_takes_no_round_trip_for_each_stream`: 3,000 streams at 100 ms within 10 s, which failed.
