# K1621: Going back to a copy erases former names

**Fixed for up to about 2,000 names in a stream.** A model found it under load, on real processes.

A stopped copy owes its successor's expiry as a plain range. An expiry takes only messages, but the `Missing` that lists the range at a reopening also takes every former name and topic in it.

**Fix.** The list is cut around each former name that the copy still has. One that the successor has purged is known as stripped, and stays in it. A full standby's list is cut likewise.

**Open.** A `Missing` has at most 2,048 ranges, and the names beyond those go as before. Committing an expiry instead does not work: the copy lacks the setting that warrants it. It needs a `Missing` that takes a name only by a range of its own, which is a new rule of the fold.

**Test.** `going_back_to_a_copy_whose_messages_have_expired_...` in `saved/fuller_copies.rs`, seen to fail first.
