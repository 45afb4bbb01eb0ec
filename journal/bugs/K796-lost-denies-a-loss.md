# K796: lost denies a loss

**Found** by the tester who played a league's season, a model, with the case `season/09` and `season/11`. `lost --only` with a wrong position said that nothing was lost. Ownership that the reopening had kept was listed, and failed each repeat.

**Cause.** The filter ran before the test for an empty list. The chain was not consulted.

**Fix.** A position that fits nothing exits 2. A passing of the group to its present owner is not listed.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** For the first, the command line's `losses::a_restored_group_is_reopened_…`. For the second, `saved::repeats::ownership_that_a_reopening_keeps_…`.
