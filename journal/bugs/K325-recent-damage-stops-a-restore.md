# K325: a damaged block of recent history stops a whole restore

**Closed.** A checkpoint opens without reading a full block, and a backup keeps its state twice. Found by a model on real processes.

**How it shows.** One byte of a message was changed in a backup that had been taken seconds after that message. `restore --accept-damage` refused it with "a block cannot be read", so none of the server's groups could be restored from it.
The backup's own test lets the history age first, and passes.

**Cause.** Opening a checkpoint reads each stream's commits that are still within their deadlines, to rebuild the index that keeps an entry from landing twice (`machine/src/restore.rs`, `recall_retries`). An error there is damage to the
state, and not to history. By reading, so is any block of a stream of format 1 that has invites and has had no write since (`recall_makers`).

| Option | Verdict |
|---|---|
| Skip the block | An entry in it could land again, if the group is reopened within its deadline. The restored replica would also have to skip it at each start. |
| Skip it, and move the restored log's time past every such deadline | It leaves `recall_makers`, and plain copies of a disk. Two replicas from differently damaged copies of one backup would also judge a retry differently. |
| Store the index among each stream's rows | A table writes all its rows again as they double. At full rate that is one value of hundreds of megabytes. |
| **Store it as values that are written once and expire** | Chosen. It costs 32 bytes for each commit, and a start no longer hashes five minutes of history. |

**Fix.** The state depended on history, so now it holds all that it needs: the retries (`machine/src/checkpoint/retries.rs`), and the two indexes of earlier formats. If the stored retries are what is damaged, the history gives them.

A stream's unfinished block is state, since its head is computed from it, and so a changed byte in the very last message still stopped everything. The check now names such a group, and `--accept-damage` restores the others.
To cut that stream back to its last full block was rejected: its group would no longer be one cut, and a withheld slot could lose its purge.

The tests are in `server/tests/server/damaged_backups.rs`.

## The remainder

**Found again by** the tester of the stated limits, a model: the case `limits/15`. One byte of a circle's newest message cost the whole group, and the next `backup` refused the directory although the server was whole.

**Cause.** A stream's last block is state, which was stored once. `backup` never fetched anything again.

**Fix.** State is kept in two files. `backup` reads all its files at its start, daily, and when it meets damage. It then fetches each lost block, group or log again, and rewrites damaged files. [The decision](../decisions/a-backup-is-one-cut.md) has the options.

**Test.** `damaged_backups::the_next_run_mends_damage_to_any_file_to_both_copies_or_to_a_whole_log`.
