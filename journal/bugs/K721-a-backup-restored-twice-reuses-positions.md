# K721: one backup, restored twice, uses positions twice

**Narrowed from always to once in 897.** Found by the tester of the stated limits, a model, in the case `limits/05`. With no witness both reopenings took loss number 1. If a member then showed the first and it outranked the second, the group stood down with no way back.

**Fix.** [The number is random](../decisions/store-a-loss-then-show-it.md). The two restores are the same bytes and hear from nobody, so only chance or a clock can tell them apart, and a position has 13 bits for that.
A tenure that its own server's earlier reopening outranks now fails `status`, and `server reopen --anyway` takes it on above that one. Doing so unasked would have two live copies take turns for ever.

**Cost.** Positions jump by a multiple of 2⁴⁰. Tests that expected the numbers 1 and 2 now read them from the chain.

**Test.** `one_backup_that_is_restored_again_and_again_with_no_witness_shares_no_position_and_goes_on`. `known/equal_draws.rs` is the expected failure for what stays open.

## A lower second draw

The tester of the clients' fixes, a model, restored one backup twice with `--anyway` and no witness. Half the time the second reopening draws a lower number than the first. TypeScript members who saw the first are then locked out,
while `status` passes and `server reopen` says that no group is held. A member of the command line makes the server stand down, and a further reopening then mends it.

**Fixed.** The TypeScript client now shows its chain to an authority that is behind, as the Rust one did. A group with no witness that is outranked so then reopens above that branch by itself, and loses nothing of its own.
It does that only while its branch has at most two losses, so two live copies stop taking turns. With a witness it still stands down, and `status` names the step.

At first a write that met the moment between the two steps was told `Stopped`. That showed only on real processes. Such a request now waits.
The test above no longer has the operator act, and failed so before the fix. `stranded.test.ts` has one for TypeScript.

## Why the rest stays

Two restores of one backup that hear from nobody run one program on the same bytes. Only chance and the clock can part them, and there are at most 8,192 loss numbers while positions stay below 2⁵³. So among 8,193 such restores two share one, whatever the rule, and two independent draws do with a chance of at least 1 in 8,192.
The clock does no better in general: the number must rise along a chain, so it would have to wrap, and two restores may be made at one time. Drawing from all the room would gain a factor of 8 for the first loss, and leave about 7 numbers after ten.
Only wider positions close it, which changes every stream's format and ends their being JSON numbers. That was not built.

A second reader, a model, tried to refute that. **The counting stands, but "the same bytes" is a choice where both restores read one directory.** A restore could count itself there, if it may write, and the next could draw from another range.
That would close the case as it was found, and leave copies of a backup and read-only ones. Wider positions would only make a match unlikely. Neither was built.

## Closed by jumps

A restore is an unclean start, so each reopened stream [jumps](../decisions/jumps.md) before its next commit, by a draw of 29 bits. Only the loss slots can still share a position. The test is in `one_history/jumps.rs`.
