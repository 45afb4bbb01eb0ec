# K57: One member uses up what all groups share

**Open. No fix has been tried.** Found by testers, models, with their scripts `older/15`, `18`, `19`, `21` and `22`.

## How it shows

On disks of 4 MiB a member changes their name until the server is full. The owner bans them and purges everything. Ten minutes later another
group cannot write 500 kB, a sixth of the room that there was.

## Cause

Disk, memory and turns are not divided among groups or users. A purge withholds only messages, so the room that other entries take never
comes back.

## Expected failures

- `a_member_who_changes_their_name_without_end_leaves_other_groups_room`, in `crates/server/tests/known/greedy_users.rs`

Also run once with the trigger left out. If the member sends messages in place of names, the room comes back.

No test shows shared memory, turns or connections.
