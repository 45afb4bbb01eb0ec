# K1330: a loss's list spans a topic in use, and later copies fail their audit

**Fixed.** Found by the third tester of stores and rescues, a model, on real processes. It is older than the fix of K87, which was the tester's first and wrong guess.

**How it showed.** A stopped copy follows a purge of a range that spans the topic, and then goes on. The topic is purged later. After a handoff every `audit` exits 5, with "withheld without a purge that covers it".
In two runs with a longer history and a refill, the handoff itself failed, since the copy did not verify.

**Cause.** A slot that a `Missing` covers is made to name that commit as its purge. But a range passes over a text in use. Whoever imported the slot, stripped by the later purge, renamed its reason to one that takes nothing.

**Fix.** A stripped slot keeps a later purge, unless the fold says that the `Missing` took its text, or the slot was rebuilt from a skeleton. A copy that already has the wrong reason is not mended.

**Test.** `a_topic_in_use_that_a_loss_has_spanned_is_purged_later_and_still_verifies`, seen to fail first.
