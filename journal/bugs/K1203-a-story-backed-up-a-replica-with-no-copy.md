# K1203: a story of the simulation backed up a replica that had no copy

**A fault of the test, mended.** Two developers, both models, saw seed 2 of `Outboxes` fail with "the run did not end". The next change of timing hid it, so the lead, a model, replayed one of their builds.

Replica 0 of a standby was killed during its appointment, and started again at 7.728 s. The story took its backup at that moment, and the replica caught up at 7.870 s.
After the restore the standby did not know the group, and the owner repeated her rescue for ever. That the backup was of replica 0 is inferred: the story does not log it.

The story now waits until the chosen replica serves. Nothing that it checks has changed. A second reader, a model, agrees.
