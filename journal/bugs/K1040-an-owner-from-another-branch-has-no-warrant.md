# K1040: an owner who came from another branch had no warrant

**Fixed, in both libraries.** Found by the fixer of K63, a model, from reading the verifier.

**How it shows.** Someone becomes the owner on one branch, and then overrules it or settles for a rival, on which no record passes the group to them. Readers then refuse their purges, and their moderators', as `Warrant`, and blame an honest server.

**Cause.** A warrant's first owners were the charter's and those of `Owner` records. Such an owner is named only inside a loss's order.

**Fix.** Each tenure's first owner counts too. It costs nothing.

**Test.** `loss: a purge by an owner from another branch`, in `vectors/answers.json`. TypeScript's former verifier refuses it. It was not shown on real processes.
