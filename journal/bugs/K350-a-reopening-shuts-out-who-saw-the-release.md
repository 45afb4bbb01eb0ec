# K350: A reopening shuts out whoever has seen a release that the backup lacks

**Fixed**, by [an order that overrules a branch](../decisions/overruling-a-branch.md). Until the owner gives it, those who saw the release wait, as they do for any stranded handoff.

Found by a model that tried reopening as a way out of [K68](K68-nobody-serves-a-released-group.md).

A source releases a group, and the target never begins it. The owner's client learns of the release. The source is restored from a backup that is older than the order, and its operator runs `server reopen`.
No witness knows of the release, so the group goes on by the standing order. The target then drops its copy.

The owner's client holds a chain that she has signed, which beats that loss. So it calls the source and the home `Behind`, and the target says `UnknownGroup`. It was still so after ten minutes.
`group reopen --server` fails too. A device of hers that has not seen the release works. By the code, any member who has seen it fares the same.

By reading: `Authority::reopen` files the chain that it is shown only if the group is stopped there. So a serving source never hears of the better branch, and never stands down for the owner's order.

An owner who reopens before the operator avoids it, and the manual says so.

The test is `an_owner_who_saw_the_release_goes_on_after_the_operator_has_reopened_a_restored_source`, in `crates/server/tests/server/stranded.rs`.
