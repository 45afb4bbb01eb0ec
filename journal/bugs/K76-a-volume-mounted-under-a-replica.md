# K76: a volume that was mounted under a running replica

**Found by** the tester of volumes, a model.

**How it showed.** Replicas that had booted empty were stopped after the volume was mounted. Each replaced the real `wal.index` with its own, and the server stayed shut for good.

**Cause.** The directory was locked once, and every later change went by its path.

**Fix.** `LockedDisk` in `crates/host` opens each directory once, locks it through that handle, and reaches every file from it. It refuses any other path.
Checking the path before each write would have left a race. Once a second the process also looks whether the path still leads to its lock file, and ends if not. So a replica
whose directory was removed stops giving receipts, and a service manager restarts one whose volume has come on the real disk.

**Tests.** `crates/host/tests/locked.rs`, and `slips::replicas_whose_volume_is_mounted_under_them...` on real processes, which failed with files reached by their paths.

The tester's script `volumes/5` passes, with and without its trigger.

**Cost.** Two more open files. Removing a running replica's `lock` file ends it.
