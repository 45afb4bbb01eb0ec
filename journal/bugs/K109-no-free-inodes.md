# K109: with no free inodes, one purge stopped reads and writes

**Found by** the second tester of the core, a model, with their script 9.

**How it showed.** Another program used up the inodes of all three volumes. `status` showed room. The next checkpoint needed a new segment, and the log's one writer waited for it.

**Cause.** The reserve and the ballast counted only bytes.

**Fix.** Inodes have a reserve and a ballast too (`replica/src/disk/inodes.rs`). A volume that is into that reserve counts as being as far into its reserve of bytes, so all that a full
server does follows. Letting the log skip its roll was not enough: an erasure needs new files as well.

**Cost.** On a volume with fewer than 131,072 free inodes, up to 256 empty files, and a listing of one directory at each measure. A program that goes on taking every freed inode still stops the log, as one that takes bytes does.

**Test.** `a_server_whose_volumes_can_take_no_more_files_is_full_and_can_be_read_and_purged` in `server/full_disks.rs`, seen to fail. The script passes, with and without its control.
