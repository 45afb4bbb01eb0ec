# K8: The way back stopped every group

Found by the tester of the operator's procedures, a model, with the script `operator/03`.

The changelog said to back one replica up, and that going back needs that backup. Every use of it held every group for good, or made 0.2.0 panic.

## Cause

One backup is by design a loss. And commands had gained variants with no new format number, so the older program met them as garbage. Any release would
have panicked at a later format's command in its log, since only checkpoints and the log's own files were checked.

## Fix

- The machine's format is 3. Format 2 is read, and its checkpoint is rewritten whole by the first one after the start.
- A log whose last command is in a later format is refused at the start, by its number, and left as it is.
- The changelog says to back up all three stopped replicas, and that there is no way back once anything has been written.

The log's own files are in a new format too, so earlier programs refuse them by name. With the programs of `65ece1e` and `2f16cb8`, on real processes: after one
start of this release each refused the directory with "has format version 3", and each served the group again from three backups, each in its own place.

## Test

`commands_of_a_newer_release_are_refused_by_name_before_any_is_applied`, in `crates/log/tests/log/disks.rs`, seen to fail without the check. The script's control is the new
way back, and passes. The script itself follows the old words, and passes only once the changelog has dropped them.
