# K1412: A damaged restore erases a standby's texts

**Fixed.** The tester of the operator's tools, a model, showed it on real processes, with a control.

One byte is bad in a block of the backup or of the last disk, and the standby is whole. `group reopen` exits 0, 58 saved messages become withheld, and the standby erases its copy. `rescue` loses none.

By reading, `is_newest` and the standby's erasure compare only heads, and not missing texts.
A third cause was in no report: a stopped copy follows its successor's purges, and took a loss's list of missing texts for one. Keeping the copy alone would have kept it without those texts.

**Fix.**

- A reopening sends the standby the ranges that its copy lacks, and is refused if the standby has a message there.
- A loss's list is no purge to a stopped copy.
- The successor says what it lacks. A copy that has a message there stays, and goes once those are purged. That holds for a former authority too, as after a rescue at a damaged standby.

**Cost.** A reopening beside a standby reads its copy twice. A purge that a loss has turned into a missing text reaches a third, stopped copy only when it is repeated.

**Tests.** Two in `saved/fuller_copies.rs`, seen to fail first.
