# K1104: a refused order shows a kept copy, and so a hidden write

**Fixed for all but the owner.** Found by the tester of the fixes for rescues, a model. A stranger's `Reopen` got `NotAllowed` from a former standby or server that kept a copy, and `Chain` from one that did not. A copy may be kept for one write in a hidden circle (the case `r2-rescues/03`).

**Cause.** The order's signature was looked at only if there was a copy.

**Fix.** It is checked first. Without the owner key's signature, or without a copy, the answer follows from the chain alone: `NotAllowed` for the next order, and `Chain` for any other.

**Cost.** One check of a signature at a server with no copy.

**What stays.** Whoever has the owner key can tell whether a former server, or an overruled standby, has a copy, since the group can be ordered to go on from it.

**Test.** `no_refused_order_shows_whether_a_former_standby_keeps_a_copy`, seen to fail without the fix.

**The rest is open, and nothing was built for it.** The owner's order to go on from a former server succeeds if that has kept its copy, and gets `NotAllowed` if not. The two can be made alike in two ways.
To keep no copy for hidden commits loses saved ones that could be recovered. To keep every copy until its operator drops it breaks the promise that a copy with nothing more is erased.
An order that succeeds declares a public loss. By reading, one that asks for the newest copy may tell as much without that, which could be closed. The expected failures are in `private/weighing.rs`: one at a former server, and one at a former standby, where [K927's fix](K927-a-reopening-erases-the-standbys-newer-copy.md#going-back-to-the-kept-copy) brought it.

## A copy is veiled

**Fixed.** There was a third way. At the look at which a copy with nothing more is erased, one that has more only where the owner may not look is *veiled*. Her order then gets what it would get with no copy. The server files it afterwards, and its operator, who may know of every circle, can carry it out.

| Option | Verdict |
|---|---|
| Keep every stopped copy for seven days, and then erase it | It erases what may be the only copy of saved commits, and keeps for a week what is now erased in seconds. |
| Every stopped copy needs its operator | An owner could no longer go back to a former server by herself. |
| **Veil only what would else have been erased** | Chosen. The model of fates now checks that no look's outcome shows a hidden item. |

In doubt it veils: a circle of hers that a former server has and its successor lacks may have been erased there.

**What stays.** A copy of a rival branch is never veiled, since her order must overrule the chain, for which she must be shown that branch.

**Tests.** The two expected failures pass. The one for a standby now names the server in its reopening, or the hidden commits would be fetched and no copy kept.

## On a beaten branch

**Fixed.** The branch is no secret: only whether a copy of it is kept. So the owner is shown it from the directory, which keeps beaten branches, whether the copy is veiled or erased. Her overruling order then gets `NotAllowed` in both cases, and is filed for the operator if there is a copy.
The directory keeps only the latest few, so a server that has since filed that many more can still be told. The test is `weighing::so_does_one_whose_copy_is_of_a_beaten_branch`.
