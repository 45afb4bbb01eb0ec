# K2762: a wake-up within its limits was too large to send

**Fixed.** A tester, which was a model, found it (`limits7/07`). A user with 228 circles in each of 64 groups watched one stream of each, and got HTTP 413.

**Cause.** Each watch carried the signed heads of all her streams.

**Fix.** A watch's check has a field with the first three bytes of each watched stream, and the authority leaves other circles out. Whole ids would not fit in a field. An authority of 0.7.0 ignores it, and TypeScript then throws `TooLarge`, as Rust did.

**Cost.** The authority learns which streams a device watches. The home no longer sees the heads of the others.

**Test.** `a_watch_carries_no_head_of_a_circle_that_it_leaves_out`, and `wake-ups.test.ts`.
