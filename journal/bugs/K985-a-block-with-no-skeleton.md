# K985: a lost block with no skeleton is called an outage

**Fixed, as far as it can be.** Found by the author of K737's fix, a model. It takes a block that was damaged before 0.6.0 read it, as in a backup of 0.5.0, or the loss of a block and of its skeleton in two files.

K737's effects then remain: earlier blocks under the same subtree cannot be proven, members who were last seen there are shut out, and the group cannot be handed on. That part has no fix, since the hashes are gone. Retention and refills go on.

Those readers got `Unavailable`, which advises a wait. They now get `HistoryLost`, once the replica's own block is past reading and both fellows have said that they lack it too. So does a reader of lost texts in a group that is served. Both clients report it as a refusal.

The test is `last_disks::a_block_of_which_nothing_remains_is_not_called_an_outage`, the former expected failure.
