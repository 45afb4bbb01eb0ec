# K159: a group passes its share of a sealed volume

**Closed.** The sealed volume is charged for the unfinished blocks of the last checkpoint. **Found by** the tester of the homes' third fixes, a model.

**How it shows.** `sealed_directory` was on a volume of its own, of 64 MiB. A flood of 60 kB messages stopped at its group's share, with 5 MiB of room. After 56 to 112 renewals of the tenure,
with more floods between, 1 to 2 MiB were left, and a quiet group was refused within 1 MB, in 5 runs of 5.

**A wrong guess** was that `note_sizes` forgets a group while it is renewed. A renewal is one command, so there is no view in which the group does not govern. Nor does it take renewals. On simulated disks of 32 MiB:

| The small volume holds | The owner | Messages taken | Room left |
|---|---|---|---|
| Both directories | Floods, with purges between | 376 | 2.55 MB |
| Both directories | Then renews 64 times, and floods again | No more | 2.49 MB |
| Only the sealed one | Floods, with purges between | 445 | -1.30 MB: full for every group |

**Cause,** by reading, which those figures fit. A checkpoint stores each stream's unfinished block in the data directory. `measure` then counts it as saved, and no longer as due on the sealed volume,
where it goes once it has 64 entries. So a checkpoint seems to free up to 63 messages' worth, the group may take more, and the room falls when the block is finished.
Purges and renewals both bring checkpoints, and add the entries that finish a block.

The error is up to about 4 MB for each stream, whatever the disk's size. So on a large disk it takes many circles with long messages. That was not tried.

| Option | What stands against it |
|---|---|
| Count all that the stores hold in the data directory as due | Rosters and replaced values never move. A server with room could be full after its upgrade, as in [K118](K118-an-upgrade-stops-a-large-server.md). |
| Count the unfinished blocks | The right figure. It takes a running total in each log's view, or a walk of all streams at each reading. A quiet stream's block may never be finished, so many of them could also make a server with room full after its upgrade. |

**Fix.** The second, with a total that each checkpoint updates from its difference. A server that this makes full had promised the same room twice. That alone left 1.8 MB: a group's own size also lacked
the stored start of an unfinished block, so each checkpoint seemed to shrink its share. The tests are in `crates/server/tests/server/sealed_shares.rs`.
