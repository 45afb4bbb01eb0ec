# K1103: a former server counts and dates a hidden circle's later commits

**Fixed.** Found by the tester of the fixes for rescues, a model. The server that a group was rescued from sent one head many times in `PurgedIn`, and varied the period. The point at which it was refused gave the number of the circle's commits, and their dates (the case `r2-rescues/04`).

**Cause.** The fix for [K87](K87-a-stopped-tenure-was-kept-for-good.md) refused a search of over 131,072 commits, and counted those of circles.

**Fix.** Only the group-wide stream counts, and a request names each stream once. An asker who gets no answer also halves its period.

| Option, not built | Why not |
|---|---|
| Only refuse repeated streams | A circle with over 131,072 commits would still show. |
| Search the slots that the asker holds, and not the later ones | Each kept copy would have its whole history read again and again. |

**Cost.** One request of a former server or standby can have all later commits of 256 circles that it knows read once. The time that this takes belongs to the timing channel. By the period, it can still date the purge of a text that it holds.

**Test.** `no_refusal_shows_a_former_server_how_a_circle_has_grown`, seen to fail without the fix. No test has a circle with over 131,072 commits.

The tester's script no longer sets up, since its repeated heads are a bad request. A copy that reads on past that answer passes, with and without its control.
