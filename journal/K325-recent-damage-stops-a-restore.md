# K325: a damaged block of recent history stops a whole restore

**Open.** Found by a model on real processes.

**How it shows.** One byte of a message was changed in a backup that had been taken seconds after that message. `restore --accept-damage` refused it with "a block cannot be read", so none of the server's groups could be restored from it.
The backup's own test lets the history age first, and passes.

**Cause.** Opening a checkpoint reads each stream's commits that are still within their deadlines, to rebuild the index that keeps an entry from landing twice (`machine/src/restore.rs`, `recall_retries`). An error there is damage to the
state, and not to history. By reading, so is any block of a stream of format 1 that has invites and has had no write since (`recall_makers`).

| Option | Verdict |
|---|---|
| Skip the block | An entry in it could land again, if the group is reopened within its deadline. The restored replica would also have to skip it at each start. |
| Skip it, and move the restored log's time past every such deadline | Not built. It needs a way to open a checkpoint as of a later time, and leaves `recall_makers`. |

Until then, check backups, and keep an older one. The expected failure is in `server/tests/known/damaged_backups.rs`.
