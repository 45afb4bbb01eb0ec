# K128: an early check put off the return to a home

**Fixed.** Found by a test that began to fail when unrelated changes shifted its random draws.

**How it showed.** Of 20 members whose home had been cut off, one went back after about 93 s, where the others took under 63.

**Cause.** A request during the detour has the home checked at once, and the next check was then drawn anew. If that came just before the detour's end, a whole further wait followed. My first guess, the new question for addresses, was wrong: the test failed without it too.

**Fix.** In both libraries, an answered check that comes too early makes the next one due by the detour's end. `vectors/routes.json` has changed.

**Test.** `the_tails_and_writes_of_a_home_that_is_cut_off_are_going_again_in_five_seconds`, unchanged. It failed before the fix.
