# K121: `tail --light` falls behind while the roster changes

**Fixed.** Found by the tester of the clients' second fixes, a model, on real processes, with a control that passed.

**How it shows.** At a round trip of 100 ms, with 15 messages and 15 joins a second, the text output showed about 140 of 370 messages in 25 s, the last 18 s late. It came with [K35](K35-stale-and-empty-values.md)'s last fix.

**Cause.** `Names::hold_to` forgets every name at each new roster, and each frame waits for a lookup.

**Fix.** A light tail takes all commits that have come, up to about 1,024, and looks their authors up together, eight at a time. Each event keeps the cursor that it had, so one that was taken
and not shown stays unread. Showing the former name meanwhile would bring K35 back, and a full tail would give up what `--light` saves.

| 300 messages of 30 authors, and 300 joins, in 20 s | Shown a second after the last |
|---|---|
| Before, at a round trip of 100 ms | 91 |
| After, at 100 ms | 300 |
| After, at 400 ms | 243 |

Each time, Ctrl-C and `--resume` then showed the rest, once.

**Test.** `messages_that_wait_share_a_lookup_of_names`, seen to fail without the fix.

**Cost.** While the roster changes, lines come in bursts, a round trip late for each eight authors.

## A lead: paging begins again

The tester of the handoff's third fixes, a model, read that with over 256 waiting authors each change of the roster restarts the paging. That was checked by reading, not reproduced, and nothing was changed.

Names are forgotten only while a batch is taken, never during a lookup. So paging begins once for each batch of over 256 authors, however many changes it has, and always ends. For 60,000 members that is at most 15 pages,
where asking for 257 to 1,024 authors takes 33 to 128 round trips. But pages are far more bytes, so on a slow link a light tail of such a group may still fall behind. That has not been measured.

The lead is gone: names are now asked for by key, and the roster is not paged for them.
