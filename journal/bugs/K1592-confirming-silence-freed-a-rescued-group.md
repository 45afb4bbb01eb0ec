# K1592: confirming silence freed a rescued group

**Fixed.** Found by a second reader, a model, by reading. An operator who ran `server confirm silence` for one group's dead servers also restarted a group that had been rescued.

**Cause.** `waive_leases` took every group without a lease, whatever the reason.

**Fix.** It skips a group for which the server has given its word, or whose witness or standby last refused the lease. Its owner can still take the risk.

**Test.** `the_operators_word_on_silence_frees_no_group_whose_witness_refuses`.
