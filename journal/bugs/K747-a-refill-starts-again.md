# K747: a refill of many short streams starts again from nothing

**Fixed.** Found by the tester of the core, a model, with the case `core/04`: 36,000 circles, and each round thrown away after 300 s.

One stream that had been erased since the manifest failed the round, and only streams of 128 KiB or more were kept for the next.

Every finished stream is now kept. A stream that has gone no longer stops the others: the round fetches the rest and only then fails, so the next has little to do. With K746's batches the case's refill takes 6 s, where its control took 463 s, so no circle is erased during it any more. The test covers that.

It is `far_refills::a_refill_keeps_its_short_streams_when_another_is_erased_under_it`: 400 s of copying, with a circle erased every 10 s.
I first staged it on a link of 80 kbit/s, where it failed before and after the fix, and from the first seconds. There eight answers share the link, and the simulated network delivers none a piece within the 10 s of a call. So it has five times the link and five times the data, and in that form fails with the fix taken out.
