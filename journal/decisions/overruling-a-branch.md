# An order that overrules a branch

**Problem.** A restored source is reopened by the standing order, and takes new commits. The owner has seen a release that the backup lacks. Her branch is strong and wins, but no server holds a copy that fits it:
the target has dropped its own, and the source's has commits of the weak branch. [K350](../bugs/K350-a-reopening-shuts-out-who-saw-the-release.md) showed her shut out. Reading further showed worse. Anyone who showed the source
that release would stop the group for all, and if the backup had followed the reopening, nothing could open it again.

| Option | Verdict |
|---|---|
| Have the source file her chain and stand down | The first guess. It only turns her trouble into everyone's. |
| Cut the copy back to where the branches part | It refolds every stream, and throws away real commits for a branch that has none. |
| Have her sign any record on the weak branch | Both are then strong, so nobody who saw the release moves, homes included. |
| Keep the target's copy until an owner's record passes it | No purge reaches that copy meanwhile, and the weak branch's commits are still lost. |
| **Let her order name the branch that she leaves** | Built. `LossOrder.overrules` carries that branch, from where the two part. |

The choice is then in the chain, so `Chain::contest` stays a pure function, and clients, homes and a target that did begin all move by the rule that they already have. No message is new, and no commit of the copy is lost.

It took three tries.

| The order had | What a tester found |
|---|---|
| The hash of the rival's last strong record | It had to be signed by the owner key of both branches. A phrase saved after the backup made those differ ([K440](../bugs/K440-a-saved-phrase-stopped-a-reopened-group.md)). |
| That, under a second signature | A new owner has no key on the copy's branch at all ([K441](../bugs/K441-a-new-owner-cannot-overrule.md)). |
| **The rival's records** | By reading both clients, no way for a former owner, a replaced key or a server to move a reader who knows the present owner key. But after two overrulings, a reader who had missed the first saw two strong branches, and stayed for good. An order now also leaves what its rival had left. |

Both finds had one cause: the copy's branch did not know who the owner had become. With the records it verifies that itself, so the second signature went, and a reader who holds only the start of the overruled branch moves too.
The records are carried as bytes, so decoding does not nest, and 16 KiB for a whole chain bounds the checking. That is about 45 handoffs. The order states the rival's owner and provisions, or each rebuilding of a stored chain would check every earlier overruling again, in time that doubles with each.

A former owner moves nobody, since a branch on which an owner has signed takes only her key. The order lapses with her next record on the branch that she leaves. Two branches cannot overrule each other, since each order would hold the other.
The rule has tests and vectors, and was not model-checked with the others.
