# K1032: a link of a branch that was settled away is dead

**Open. No fix was built.** Found by the second tester who checks a record, a model, on real processes. Its invite is repeated and listed, but `join` exits 3. A new link works.

**Cause.** A link names its chain's last record, and a newcomer takes no chain that lacks it. That keeps a former server from showing another branch.

| Option | What stands against it |
|---|---|
| Take any chain with a settlement | A former owner could settle her own branch, and catch every link. |
| Look for the record in the settlement | That lists orders, and links name records. Either would need a new format. |
| Have servers keep beaten branches, and show them to a newcomer | It is sound, but needs a new store and a new step in both clients. |

**Test.** The expected failure in `known/strays.rs`.
