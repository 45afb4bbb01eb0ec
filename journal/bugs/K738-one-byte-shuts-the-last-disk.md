# K738: one bad byte makes the last disk useless

**Fixed.** Found by the tester of the core, a model, with the case `core/06`: the replica exited after 60 s, and no group came back.

## Cause

A start reads each unfinished block, each table of the state, each pack's table, the manifest and the log. Its one answer to damage in any was to wait for two whole fellows.

## Fix

| Damaged | Now | Loses |
|---|---|---|
| An unfinished block | Its skeleton stands in (K737). | The texts stored in it |
| A value of the state, which holds up to 32 KiB of recent messages too | Each is stored twice. | Nothing |
| Both copies of a group's | `server salvage` names the group and drops it. | That group |
| One byte of the manifest, or of a pack's table | `server salvage` puts it right by the checksum. | Nothing |
| A whole pack of history | `server salvage` names it and does without, unless all are gone. | The texts in it |
| The log's index | `server salvage` makes it anew from the segments. | Nothing |
| An entry of the log | `server salvage` ends the log there, and names the time. | That log's later entries, each of which may depend on it |

A salvaged log is no replica's own, so the next start finds a loss. One that has dropped a group takes a new name too, so that it never meets a fellow that has the group.

The suggested fix, to drop the group of a damaged unfinished block, would have cost a whole group for one message. [The decision](../decisions/what-a-last-disk-lacks.md) has the other options.

## What remains

A last disk that lacks its manifest or a pack of state, or has more than one byte wrong in the manifest or in such a pack's table, stays shut, and needs a backup: see K986.

## Tests

In `last_disks`: `a_damaged_unfinished_block_costs_only_its_own_texts` and `a_damaged_record_of_the_state_costs_nothing`, which both failed at the start. `no_changed_byte_in_any_file_costs_more_than_it_struck` strikes each kind of file in three places. Also `a_missing_file_of_history_costs_at_most_its_texts` and `a_group_whose_state_is_damaged_twice_is_named_and_the_others_go_on`.
