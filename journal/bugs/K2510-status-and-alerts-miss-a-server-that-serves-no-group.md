# K2510: `status`, `/health` and the alerts miss a server that serves no group

**Fixed.** A tester, a model, found these by reading.

| While | It said | Now |
|---|---|---|
| The start waits for a witness | "serving", and `/health` was 200 | `NO GROUP IS SERVED`, and 503 |
| Its first call to the witness is under way | "serving", so `status --wait` ended | "serving within 5 s", and that waits |
| A group is stranded, a stopped copy stays, or the server began on empty disks | No alert | One for each |

**Test.** `a_start_that_waits_for_silent_witnesses_shows_everywhere_until_their_silence_is_confirmed`. The three alerts are checked only for their syntax and their metrics.
