# K2190: each late answer of a follower began a handoff anew

**Fixed.** Three tests in `stranded.test.ts` failed together on a machine with several times more work than cores. They passed on a calmer one.

**Cause.** A leader counts as leading only while its followers answer within 270 ms. Whenever they did not, it dropped the task that drives a handoff, and began again with an offer once they had answered. No election was needed for that.
With those three tests on one core, one leader began 42 times in 23 s, and never got an answer to its offer. Another began anew in the freeze, so writers waited for 10 s. The rule is older than this release.

| Guess or option | Verdict |
|---|---|
| The copy's new threads, or a slow link | No. With 60 or 200 ms added to each chunk between servers, the program is as quick as before those threads. |
| Lengthen the time for which a leader counts as leading | Elections and votes go by it too |
| **Keep the task for 3 s more, unless a later election is known** | Chosen. Every step is still committed by the log, as it must be for a leader that was paused. |

The failed run kept no servers' logs, so that this was its only cause is not proven. A target that takes over 10 s for an offer still ends an attempt.

**Test.** `long_handoffs::a_handoff_ends_although_the_sources_followers_are_late_again_and_again`, which fails without the fix.
