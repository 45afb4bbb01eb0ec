# K986: a last disk that has lost its manifest, or a pack of state

**Open in part.** Found by the author of K738's fix, a model. Two disks are lost, and on the third a store's manifest or a `changing.pack` is missing, or more than one byte is wrong in the manifest or in that pack's table. `server salvage` names the file and fails, so the server needs a backup.

The packs' tables do not say which values are dead, nor does a table of state say how many changes it has. So a store that was pieced together without that file could hold an older state unnoticed. A backup has a second copy of these files.

**Fixed: the manifest.** A replica's store writes `manifest.copy` after each manifest, and `salvage` falls back on it. The old copy is removed before the manifest is replaced, so it is absent rather than outdated. A failure to write it is ignored, since an erasure must not wait for room. It costs two syncs for each change of the store.
The test is `last_disks::a_last_disk_opens_without_its_manifest`, the former expected failure.

**Open: a pack of state.** A twin of each would double again what a checkpoint writes, and the room that a full disk needs for one. That was not built, for lack of time. The expected failure is in `known/last_disks.rs`.
