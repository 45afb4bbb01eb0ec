# K85: the daily check called a rotten pack table mended

**Found by** the tester of the core and the operator's procedures, a model. One flipped bit in a pack's table was logged as damage, `damaged_values` went back to 0, and the file stayed as it was. With the
same on a second replica, however much later, the next stop of all three shut the server.

**Cause.** The store reported every value of such a pack, counting on them being put again. The repair puts only what it cannot read, and those values read well by the index in memory. The store's test
put them all itself, and so hid this. A pack that was removed while it was open went the same way.

**Fix.** The check moves such a pack's values to a new pack, and reports only those that it cannot read. One pack's failure no longer ends the check, and a check that failed is repeated after ten minutes.

**Tests.** `server/read_errors.rs`, `rotten_tables_on_two_replicas_are_mended_before_the_next_start`, which failed before. `store/damage.rs`,
`check_finds_damage_to_an_open_store_in_time_for_the_next_start`, now repairs only what cannot be read, as a replica does, and still requires a whole store after a power cut.

**The logs' files** are not read. The check empties them into the store and makes them anew, so no rot in them outlasts it: see `rot::rot_in_logs_does_not_outlast_the_daily_check`, and the test after it. The manual said that all files are checked, and now says this.

**The tester's script** failed before. It waits for a log line about damage, which no longer comes, so it cannot run as it is. A copy that also accepts the new line passes, and so does the control.
