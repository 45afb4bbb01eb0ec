# K749: a backup that had filled its disk never worked again

**Found by** the tester of other projects' mishaps, a model: the case `field5/02`.

**Cause.** The failed run's packs went only with the next published write, which needed their room.

**Fix.** A run that fails removes what it staged, and every run first removes what a killed one left, in all logs. Erasure copies a pack before it frees one, so a pack takes at most 1/32 of the volume, and a backup does not grow into the last two packs' room: 32 MiB at most.

**What remains.** A run is published whole, so its news must fit beside the last backup.

**Tests.** In `whole_backups`: `a_run_that_fills_the_disk_gives_the_room_back_and_leaves_enough_for_erasure` and `what_a_killed_run_has_left_does_not_keep_the_next_from_its_room`.
