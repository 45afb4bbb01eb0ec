# K736: a disk that has just been refilled is the last one

**Fixed.** Found by the tester of leads, a model, with the case `leads/09`: after the recovery, joins and history exited 3 and later 5, and `audit`, `backup` and a handoff failed.

## Cause

A refill's source sends slots as they are now, so some are withheld for a purge that lies beyond the manifest. That purge comes later, by the log. If the other two disks are lost first, the slot names a purge that never comes, and its text is nowhere.

The same mistake had three more forms:

- A refill that is cut short has already purged the replica's own older blocks. A repair can bring such a block too.
- A stripped name stayed in use, so that its member's proof failed (`Lie::Membership`).
- A checkpoint merged each new block with whatever the store had in its place, since "every replica makes the same one". After a loss that may be a block of the lost history. This one was found by reading.

## Fix

A reopening reads the copy through, and lists each slot that names a purge beyond the stream's end in a `Missing` commit, right after the loss slot. See [the decision](../decisions/what-a-last-disk-lacks.md) for the options.
A checkpoint merges only while a catch-up of this process may need its blocks, which ends at a loss.

My first version renamed the purge in withheld slots alone. The test's purged name showed that stripped ones need it too.

## Cost

`server reopen` reads all of a held group's history once. Blocks of the lost history that lie beyond a stream's end stay on that disk until the stream grows over them. Nobody is served them.

## Tests

`last_disks::a_disk_that_has_just_been_refilled_can_be_the_last` and `a_disk_whose_refill_was_cut_short_can_be_the_last`, which failed with `Membership` and `Withheld`. The vectors `loss: missing texts ...` hold both clients to the rule.

## Was a promise taken back?

The manual now says that a standing order lets an authority list texts as missing. **That cannot be taken out again while a last disk may reopen its groups unattended.** In one world the disk has lost a text, and in the other the authority says so.
Readers get the same bytes, and nobody else need have the text. To allow `Missing` only with the owner's own order would leave the honest group unserved, or make it drop every commit since that text.

Nor is it a new power over texts, as [the decision](../decisions/what-a-last-disk-lacks.md) feared. Under 0.5.0 the same order let an authority take back everything from the unwanted message on, and commit the other entries again, since it chooses their times.
Only entries that name an epoch resist that. An owner who wants neither ends the standing order.
