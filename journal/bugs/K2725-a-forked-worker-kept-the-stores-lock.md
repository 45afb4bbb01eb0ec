# K2725: a forked worker kept the store's lock

**Fixed.** A tester, which was a model, found it while trying K2712's fix. A Python bot with `Storage.file` forked workers that never touched the library, and each of its writes hung until they ended.

**Cause.** A child that is forked during an update has the locked file open, and the lock ended only with the last descriptor.

**Fix.** The update unlocks it.

**Test.** `a_lock_ends_although_its_descriptor_has_been_copied`.
