# K1032: a link of a branch that was settled away is dead

**Fixed in part.** Found by the second tester who checks a record, a model, on real processes. Its invite is repeated and listed, but `join` exits 3. A new link works.

**Cause.** A link names its chain's last record, and a newcomer takes no chain that lacks it. That keeps a former server from showing another branch.

| Option | What stands against it |
|---|---|
| Take any chain with a settlement | A former owner could settle her own branch, and catch every link. |
| Look for the record in the settlement | That lists orders, and links name records. Either would need a new format. |
| Have servers keep beaten branches, and show them to a newcomer | It is sound, but needs a new store and a new step in both clients. |

**Fix.** A wrong guess was that the settlement needs a new format: it can carry branches already. It now carries each rival that has its signer's owner key, whole. Both clients take a chain that carries a link's record, by a settlement or an overruling, whatever the link's tenure.
The signer gains nothing: she was the owner at that record, and could have ordered a loss right after it.

**What stays.** A branch is not carried if another owner key ends it, or it is over its share of a quarter of the room. Nor is one that lost with no owner's word. Their links stay dead, and `known/dead_links.rs` has an expected failure for each of the three. Each settlement makes the chain longer by what it carries.

**Test.** The former expected failure, in `saved/strays.rs`. The vectors hold both clients to one settlement. TypeScript's join by such a link has no test.
