# K1412: A damaged restore erases a standby's texts

**Open, for lack of time.** The tester of the operator's tools, a model, showed it on real processes, with a control.

One byte is bad in a block of the backup or of the last disk, and the standby is whole. `group reopen` exits 0, 58 saved messages become withheld, and the standby erases its copy. `rescue` loses none.

By reading, `is_newest` and the standby's erasure compare only heads, and not missing texts.
