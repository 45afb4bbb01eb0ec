# K1073: `status` sent the operator back to the backup

**Fixed.** Found by the tester of the operator's tools, a model, on real processes. After `restore --accept-damage`, the manual's `status --wait` never passed, and advised a restore. Only the next step, the reopening, cleared it.

**Cause.** A block that no replica has made a replica unwell, although its group was held.

**Fix.** Such blocks are still shown, and are also counted as `unreadable_held_values`. They fail no wait, and plain `status` advises the reopening.

**Test.** An assertion in `rot::a_server_comes_back_from_a_backup_with_a_rotten_block`. It came with the fix, so only the tester's script was seen to fail.
