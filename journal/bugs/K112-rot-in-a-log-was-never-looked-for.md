# K112: the daily check never came to the logs' files

**Found by** the second tester of the core, a model, with their script 4.

**How it showed.** A byte rotted in one replica's log, and long afterwards one in another's. The next stop of all three left the server shut.

**Cause.** Until a purge or 32 MB, commits are only in the log, and the check read only the store.

**Fix.** The check now also takes a checkpoint, after which those segments go, and has the log write its index and an empty segment anew. All of that comes from memory, so it needs no fellow.
Reading the log was not taken: a log that is found damaged stops until both fellows are whole, so the check would itself shut a working server with rot in two.

**Cost.** One checkpoint of each log ten minutes after a start, and one a day. A replica that is down across one is refilled, where it might have replayed. Rot in a log is mended unreported.

**Tests.** The first two in `server/rot.rs`, both seen to fail, and `renewing_the_files_of_a_log_with_no_entries_mends_any_damage` in `log/disks.rs`. The script passes, with and without its control.
