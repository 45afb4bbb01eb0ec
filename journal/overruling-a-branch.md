# An order that overrules a branch

**Problem.** A restored source is reopened by the standing order, and takes new commits. The owner has seen a release that the backup lacks. Her branch is strong and wins, but no server holds a copy that fits it:
the target has dropped its own, and the source's has commits of the weak branch. [K350](K350-a-reopening-shuts-out-who-saw-the-release.md) showed her shut out. Reading further showed worse. Anyone who showed the source
that release would stop the group for all, and if the backup had followed the reopening, nothing could open it again.

| Option | Verdict |
|---|---|
| Have the source file her chain and stand down | The first guess. It only turns her trouble into everyone's. |
| Cut the copy back to where the branches part | It refolds every stream, and throws away real commits for a branch that has none. |
| Have her sign any record on the weak branch | Both are then strong, so nobody who saw the release moves, homes included. |
| Keep the target's copy until an owner's record passes it | No purge reaches that copy meanwhile, and the weak branch's commits are still lost. |
| **Let her order name the branch that she leaves** | Built. `LossOrder.overrules` has that branch's last strong record. |

The choice is then in the chain, so `Chain::contest` stays a pure function, and clients, homes and a target that did begin all move by the rule that they already have. No message is new, and no commit of the copy is lost.

It counts only if the rival's present owner key has signed it, so a former owner moves nobody. That is [a signature of its own](K440-a-saved-phrase-stopped-a-reopened-group.md). It lapses with her next record there. Two branches cannot overrule each other, since each order would hold the other's hash.

**Left.** A reader who holds only the start of the overruled branch, past the fork, sees two strong branches and stays. This rule has tests and vectors, and was not model-checked with the others.
