# K160: after a restore from an old backup, new invites admit nobody

**Fixed.** Found by the tester of the operator's procedures, a model, on real processes, with a control that passed.

**How it showed.** After a restore from a backup of 8 days, a new group's new invite was put off. After `confirm-time` it had expired.

**Cause.** The server went on from the backup's time, and an invite's lifetime counts from the server's. Any outage of over 7 days did the same.

**Fix.** Once a loss is recorded every group is held, so a leap can purge nothing. A replica that found the loss then asks both peers, and confirms the time if their clocks are within 10 minutes of its own.
Wherever the time stays unconfirmed, making an invite that would end before the clocks' time is put off, as using one already was.

**Not taken.** Counting from the client's clock would let a wrong one lengthen invites. Confirming at the gate could let a purge in ahead of the hold.

**Tests.** `a_server_that_is_restored_from_an_old_backup_goes_by_three_clocks_that_agree` and `no_invite_is_made_that_the_confirmation_of_the_time_would_end`.

**Cost.** A restored server believes three wrong clocks, as a new one does. While two clocks have leapt, such invites cannot be made ahead of the mend.
