# K17: Time stood still after a handoff

Found by the tester of handoffs, a model, with the script `handoff/04`.

A group came from a server that was an hour ahead. At the target an invite for 5 s still admitted someone 40 s later, and a retention of 5 s purged nothing.

## Cause

The group's time was the later of its last commit's and the log's, so it was constant until the log had caught up. Retention went by the log's time alone.

## Fix

The activation records the group's lead, which then shrinks by a sixteenth of the time that passes, as a log's own does. Retention goes by the group's time.
Only an activation in format 3 records it, so older logs replay as they ran.

## Tests

`time_goes_on_in_a_group_that_comes_from_a_server_that_is_ahead` and `a_groups_time_meets_its_new_servers`, in `crates/server/tests/server/handoff_times.rs`.
Both were seen to fail without the fix. The script passes, with and without its control.

## Cost

While a lead lasts, periods take a fifteenth longer, as they do on a server that is ahead. The fold takes no expiry sooner than the dates allow.
