# K1593: a witness that goes back renews a rescued group's lease

**Open.** Found by a second reader, a model, by reading. A witness whose disks go back to before its word renews the old server's lease, even if it names a witness of its own. The old server then gives receipts beside the rescue. A restore from a backup is safe.

**Cause.** `answer_round` does not wait until the witness's own start is recorded. That wait alone is too little: `record_start` and `keep_ticking` record nothing for a server with no group, as many witnesses are.

**A way to fix it.** Count a witness's rows as something to record, abstain from renewals until the start is recorded, and forget the rows if the disks went back. The price is that a restarted witness renews nothing while its own witness is silent.

**Expected failure.** `a_witness_that_goes_back_to_before_its_word_renews_nothing_until_its_start_is_recorded`.
