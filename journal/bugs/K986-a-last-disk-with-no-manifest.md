# K986: a last disk that has lost its manifest, or a pack of state

**Open.** Found by the author of K738's fix, a model. Two disks are lost, and on the third a store's manifest or a `changing.pack` is missing, or more than one byte is wrong in the manifest or in that pack's table. `server salvage` names the file and fails, so the server needs a backup.

The packs' tables do not say which values are dead, nor does a table of state say how many changes it has. So a store that was pieced together without that file could hold an older state unnoticed. A backup has a second copy of these files. The same for replicas would mend this, for one more sync in each checkpoint. That was not tried.

The expected failure is `known::last_disks::a_last_disk_opens_without_its_manifest`.
