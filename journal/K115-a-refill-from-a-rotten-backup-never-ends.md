# K115: a refill from a backup with a rotten block never ends (open)

**Found** from a lead of the second tester of the core, a model, and reproduced in the in-process tests only.

**How it shows.** A server is restored from one backup, in which one block of history fails its checksum. The two empty replicas never catch up, so the server takes no accounts and no new groups.

**Cause.** A refill folds each stream again from all its slots, and cannot pass a hole. No replica has a copy to mend the block from.

**What was done.** `status` now says `HISTORY CANNOT BE READ`, and the manual gives a way on: the same backup unpacked as all three needs no refill, and holds the groups as any restore does
(`a_backup_with_a_rotten_block_brings_a_server_back_as_all_three_replicas` in `server/rot.rs`). A replica that is replaced later meets the same hole.

**What a fix needs.** A refill that takes a stream's state on its fellow's word, and stores the block as missing. It must not do so for a read error that may pass. That was not attempted.

**Expected failure.** `known/rotten_backups.rs`.
