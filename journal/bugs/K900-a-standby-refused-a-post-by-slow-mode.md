# K900: a standby refused a post by slow mode, for good

Found by the tester of members' commands, a model. Under slow mode a member posted and retracted, the group was handed to a third server, and they posted again.
The standby took nothing more, `status` passed, and a rescue had 0 of 10 saved messages.

**Cause.** The new authority copied the first post as withheld, and did not count it. The standby had seen it whole.

**Fix.** [A copy refuses nothing by a rate](../decisions/rates-in-replays.md). It costs nothing at run time.

**Tests.** `a_standby_takes_a_post_that_only_it_would_have_held_back` in `machine/src/cuts/tests.rs`. It first ran on whole servers, and lost the post without the fix. The fix of [K920](K920-a-handoff-ends-slow-modes-wait.md) took its trigger away.
The simulation's `Replays` first missed it in 6 of 6 seeds, when it looked at the feed only after every message had expired. It now looks at once, and failed in 6 of 6.
