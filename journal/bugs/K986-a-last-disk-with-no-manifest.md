# K986: a last disk that has lost its manifest, or a pack of state

**Fixed.** Found by the author of K738's fix, a model. Two disks are lost, and on the third a store's manifest or a `changing.pack` is missing, or more than one byte is wrong in the manifest or in that pack's table. `server salvage` names the file and fails, so the server needs a backup.

The packs' tables do not say which values are dead, nor does a table of state say how many changes it has. So a store that was pieced together without that file could hold an older state unnoticed. A backup has a second copy of these files.

**Fixed: the manifest.** A replica's store writes `manifest.copy` after each manifest, and `salvage` falls back on it. The old copy is removed before the manifest is replaced, so it is absent rather than outdated. A failure to write it is ignored, since an erasure must not wait for room. It costs two syncs for each change of the store.
The test is `last_disks::a_last_disk_opens_without_its_manifest`, the former expected failure.

**Fixed: a pack of state.** The state was stored twice already, but both copies went into one file. The second now has packs of its own, `N-second.pack`, as do the skeletons of unfinished blocks. So no twin is needed, which would have doubled the bytes again.
`salvage` rebuilds the lost kind from the other. The lost packs stay listed until that is durable, so a store never opens with a part of its state. Texts of unfinished blocks that were stored once are listed as missing.

Reading my first version found two faults. The store cannot tell which values have a second copy, so the salvage also copies some that have none, and those must count as unused. And lost retries would have passed for none, so their first value is stored twice too.

**Cost.** One more file and sync for each checkpoint, not timed. A disk that has lost packs of both kinds still needs a backup.
The test is `last_disks::a_last_disk_opens_without_either_kind_of_pack_of_its_state`, which grew from the expected failure.
