# K433: a cancelled rescue left the group with no authority

**Mended**, before any release. The tests are the last three of `standbys.rs`.

On real processes a standby was paused during a handoff, and both authorities were then killed. Six rescues of six failed: the witness had the record, and nobody served until the order was repeated.

The standby learned of the second authority from the witness, and waited for it *after* declaring the loss. By reading, the client then gave its order to another replica, took that one's chain for the answer,
and dropped the first call, which ended the reopening. Now the reopening outlives its call, and a later authority is given up like the copy's source.

The same trial restored a standby from before its dismissal. It kept its copy, with text that had been purged since, because its source had told it once already. A standby now asks for the chain when it starts, as an authority does.

**Left.** Two replicas that are given one order do not know of each other. With a witness that is farther away than the client's patience, both may sign, and the rescue must be repeated. That was not played.
