# K1100: a circle with over 256 heirs pins its group to one server

**Fixed.** Found by the tester of the fixes for rescues, a model. Under 0.5.0, 258 members inherited one circle in turn. After the upgrade no handoff worked, and the standby stopped following (the case `r2-rescues/01`).

**Cause.** The fix for [K63](K63-readers-take-false-histories.md) names no heir after 256 owners, and held copies to that too. Release 0.5.0 had no such bound.

**Fix.** A copy needs a warrant for each heir, and may have any number. That takes one pass over the owners, where it took one for each heir. Past 256 owners, a warrant shows the going of the earliest owner who has gone, and not the latest, so it no longer runs through every succession. Readers took either already. After 300 heirs who came by the founder's link, it has 5 entries.

| Option | Why not |
|---|---|
| Always show the earliest going | Tried. A test rightly wants an ordinary heir to show the going that made them one. |
| Exempt only successions of 0.5.0 | Nothing in a stream tells them apart, and a liar would claim the age. |
| Bound the warrant's length in a copy | It pins the honest circle in which each heir let the next one in. |

**Cost.** In such a circle the warrant still grows with each heir. A lying source and members who work with it can hand on one whose warrant is too large to send, or slow to find. That was not measured.

**Test.** `a_circle_that_has_had_hundreds_of_heirs_is_taken_and_the_last_has_a_short_warrant`, seen to fail without the fix.
