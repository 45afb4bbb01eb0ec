# K1032: a link of a branch that was settled away is dead

**Fixed.** Found by the second tester who checks a record, a model, on real processes. Its invite is repeated and listed, but `join` exits 3. A new link works.

**Cause.** A link names its chain's last record, and a newcomer takes no chain that lacks it. That keeps a former server from showing another branch.

| Option | What stands against it |
|---|---|
| Take any chain with a settlement | A former owner could settle her own branch, and catch every link. |
| Look for the record in the settlement | That lists orders, and links name records. Either would need a new format. |
| Have servers keep beaten branches, and show them to a newcomer | It is sound, but needs a new store and a new step in both clients. |

**Fix.** A wrong guess was that the settlement needs a new format: it can carry branches already. It now carries each rival that has its signer's owner key, whole. Both clients take a chain that carries a link's record, by a settlement or an overruling, whatever the link's tenure.
The signer gains nothing: she was the owner at that record, and could have ordered a loss right after it.

A branch is not carried if another owner key ends it, or it is over its share of a quarter of the room. Nor is one that lost with no owner's word.

**The second fix** is the third option, and was smaller than guessed. A server keeps the last four branches that it had filed and that have lost, in the bytes of its rivals. A newcomer who names a record that the chain lacks is shown the branch, and then judges the two as a member of it would.
A branch that is only shown to a server after it has lost is not kept, or anyone could fill that room.

**What stays.** A link is dead if none of its servers had its branch, since nobody can then show that the chain has beaten it.

**Tests.** `saved/strays.rs`, and the three former expected failures in `one_history/beaten_links.rs`. The vectors hold both clients to one settlement. TypeScript's join by such a link has no test.
