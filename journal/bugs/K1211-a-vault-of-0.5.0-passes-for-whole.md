# K1211: a vault of 0.5.0 passes for whole

**Fixed.** Found by the tester of upgrades, a model. A home was restored under 0.5.0. After the upgrade `key replace` succeeded, and missed a group that was joined after the backup.

**Cause.** That release marked no restore. Nor did it mark a full vault, or link two homes, so none of its lists is known to be whole.

| Option | Verdict |
|---|---|
| Look for signs of an old restore | It misses the other two causes |
| Mark all vaults at the first command of format 5 | Each replica rewrites its checkpoint in its own time |
| **The bytes of format 4 mean `Gap::Unlisted`** | Built. Checkpoints, logs and backups agree with no step. |

A profile of 0.5.0 kept no former homes, so it too may lack groups.

**Cost.** Each user of 0.5.0 gives `--all-listed` once. A whole vault has three more bytes.

**Test.** `a_replaced_key_its_vault_and_a_block_stand` in `crates/guildhall/tests/cli/released`.

**Can plain users be spared? No.** A second reader, a model, had a user move under 0.5.0 to a home that was never restored or full. After the upgrade neither its vault, a listed roster nor the laptop's profile named the former home, which alone listed the phone's group.
So it would not help a home to know that it was never restored. The first `key replace` does end the old key in every listed group. `--all-listed`, `replacementOfAll` and the page's box then succeed, and so do later plain ones.
