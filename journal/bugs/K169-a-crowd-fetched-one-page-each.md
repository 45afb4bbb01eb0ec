# K169: a crowd at one home sometimes fetched the same page once each

**Fixed.** Found by a test whose seed had shifted, and traced by a second reader, a model. Shown on simulated time only. No answer was wrong.

**How it showed.** In 4 seeds of 100, thirty members who came back together took 21 to 22 MB and 2.2 s for a gap of 3.4 MB, where 3.8 MB and under 0.9 s is usual.

**Cause.** A read's [second try](../decisions/shared-pages.md#sharing) claimed every missing block of its window, although its page stops at 1 MiB. Readers of later blocks waited for that claim, and it brought them nothing.
A wait that brings nothing is the last, so all of them then asked for themselves.

**Fix.** The first answer shows where the page ends. The second try waits for, and claims, only the blocks up to the last that this answer left out.

| Option | Why not |
|---|---|
| Wait for as long as anyone has a claim | Claims on blocks past the head never bring anything, so readers could hold each other without end. |
| Allow one wait that brings nothing | Two short pages in a row would do the same. |

**Test.** `a_second_try_whose_page_stops_short_does_not_leave_a_crowd_to_fetch_one_page_each`, in `shared_pages.rs`, sets that order up. With claims on the whole window it sent 9.5 MB, against a limit of 2.3, and failed in 13 seeds of 20. With the fix it passes in all.
The first test, unchanged, now passes with 200 seeds of 200, and sends at most 3.82 MB.

**Cost.** None was seen. By reading, a first try can still claim more than it brings, if it finds blocks unclaimed while others wait.
