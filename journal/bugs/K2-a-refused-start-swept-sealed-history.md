# K2: a refused start had already swept the sealed history

**Found by** the tester of the operator's procedures, a model.

**How it showed.** `data_directory` named another server's. The start was refused, but every sealed pack was gone by then, on all three replicas.
With `sealed_directory` wrong there was no error at all, and the other server lost its history.

**Cause.** Opening a store removes the packs that its manifest does not list. That came before the log's check of its owner, and nothing said whose a sealed directory was.

**Fix.** Every log's index and every store directory's stamp is read before anything is opened (`survey` in `crates/replica/src/open.rs`).

| The sealed directory | Is known by | Then |
|---|---|---|
| Is another server's, or has packs of another history | Its stamp, an empty file named for the key and the history | Refused |
| Is newer than the data directory | An empty file named for the last manifest that added a pack | Counts as damage: set aside only once both others are whole |
| Is from an earlier release, and does not fit the manifest | No stamp, and a listed pack that is missing or no pack that is listed | Refused |

Names of empty files cannot be torn, and need no room on a full disk. A token that changes at each start was weighed for the second row. It would
have written at every start, and could not tell a crash's leftovers from newer packs within one run.

**Tests.** `crates/server/tests/server/wrong_directories.rs`. Three failed with the survey left out, and two with the store's check left out.

The tester's script `operator/05` passes, with and without its trigger.

**Cost.** One rename for each batch that seals a pack. If an earlier release died while writing its very first sealed pack, that replica must be started empty.
Three tests that damage every file in turn now skip the empty ones.

**A way that this missed**, found by the tester of the fixes of logs, a model. A server got its sealed directory by replacing its replicas, and all three later started once on the old data directories. A refilled store numbers
its packs from 0 again, so the sealed directory did not look newer, and was swept on all three. Both directories of a store now hold an empty file named for the time at which the store was made (`disk/pairing.rs`). Packs under
another such name count as damage. `the_data_directory_from_before_a_refill_does_not_sweep_the_sealed_one` failed before.
