# K2503: `backup --follow` loses a server whose replicas have all moved

**Fixed.** A model found it by reading, and a tester, also a model, showed it. The command warned, and fell behind for good.

**Cause.** It read the config once.

**Fix.** After each round it asks the replica that has served it for the [lineup](../decisions/one-lineup.md). If none answers it reads the config again. That costs one small call a second.

**Test.** `a_backup_follows_the_replicas`.
