# K1621: Going back to a copy erases former names

**Fixed.** A model found it under load, on real processes.

A stopped copy owes its successor's expiry as a plain range. An expiry takes only messages, but the `Missing` that lists the range at a reopening also takes every former name and topic in it.

| Option | Verdict |
|---|---|
| Cut the list around each former name that the copy still has | Built first. A `Missing` has at most 2,048 ranges, so the names beyond those still went. |
| Commit an expiry | The copy lacks the setting that warrants it |
| **A `Missing` of version 4 takes a name only by a range of its own** | Built. The copy knows which names its successor has stripped, and has kept room to list each. |

**Tests.** `going_back_to_a_copy_whose_messages_have_expired_...` in `saved/fuller_copies.rs`, seen to fail first, and one with 2,100 names.
