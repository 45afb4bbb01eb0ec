# K927: a reopening from a backup erases the standby's newer copy

**Fixed.** Found by the tester of the fixes for one history, a model. After a restore, `server reopen` advises `group reopen`. That goes on from the backup with no word that the live standby has more, and the standby erases its copy within 8 s. Release 0.5.0 does the same.

**Cause, by reading.** `erase_if_dismissed` in `machine/src/standby.rs` takes the end of the appointment by a loss for a dismissal.

**Fix.** A reopening that names no server first asks the standby. It is refused with `OlderCopy` if that has a further commit of a member's, or is silent. If the owner names the server, the standby keeps its copy as stopped.
It erases that once the group is known to have all its members' commits, and otherwise [follows the purges](K87-a-stopped-tenure-was-kept-for-good.md) until `server drop`.

| Option | Why not |
|---|---|
| Refuse wherever there is a standby | It breaks the documented command where nothing is at stake, as in the case `rescue/07`. |
| Count circles in the refusal | It would tell the owner of writes in hidden ones. They do count for keeping the copy. |

`group reopen --server` now also fails if another server serves the group. It had said "Reopened" and done nothing.

**Tests.** `saved/kept_copies.rs`, one of which was the expected failure. The tester's script passes, with and without its control.

## Going back to the kept copy

The chain let a former standby declare no loss, so `group reopen --server` at it was refused, and its copy was of no use.

| Option | Result |
|---|---|
| Let any former standby declare one | A dismissal would no longer end a server's part. |
| Let one whose appointment a loss ended, on the present owner's new order | **Chosen**, in both clients. Every former authority has the same right. |
| Have `rescue --server` do it too | A device that missed the loss could give up weeks of a working server by a routine command. |

As with any older copy, the group's present server must have stopped. Clients of 0.5.0 cannot verify such a record.

**Tests.** `a_group_goes_back_to_the_copy_of_a_standby_...`, seen to fail first, and two chains in the vectors.

**Cost.** The owner's order at such a server now works or is refused, which tells her whether it kept a copy, and so whether the loss took anything, even of a hidden circle. Strangers and her other orders still learn nothing.
