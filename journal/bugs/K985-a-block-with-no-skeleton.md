# K985: a lost block with no skeleton is called an outage

**Open.** Found by the author of K737's fix, a model. It takes a block that was damaged before 0.6.0 read it, as in a backup of 0.5.0, or the loss of a block and of its skeleton in two files.

K737's effects then remain: earlier blocks under the same subtree cannot be proven, members who were last seen there are shut out, and the group cannot be handed on. That part has no fix, since the hashes are gone. Retention and refills go on.

What can be fixed is the error: those readers get `Unavailable`, which advises a wait. The fix is a `Problem` of its own, given once both fellows have said that they lack the block too, and handled in both clients. It was not tried.

The expected failure is `known::last_disks::a_block_of_which_nothing_remains_is_not_called_an_outage`.
