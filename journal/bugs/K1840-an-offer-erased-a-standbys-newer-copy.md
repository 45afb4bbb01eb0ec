# K1840: an offer erased a standby's newer copy

**Fixed.** Found by a model, by reading for copies that do not ask the rule of fates.

A server went on from a backup while its standby was cut off, and then handed the group to that standby. The offer's chain is not filed until the copy is served, so the standby's copy had not been shelved, and the new copy took its place. Commits that only it had were erased.

It now asks the rule like any other copy, and so does a promise whose source still runs. The test is `a_handoff_to_a_standby_that_has_not_heard_of_a_loss_leaves_it_its_newer_copy`, seen to fail first.
