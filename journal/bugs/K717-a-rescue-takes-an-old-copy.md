# K717: a standby with no copy rescues the group from an old one

**Fixed.** Found by the tester of handoffs and rescues, a model, on real processes: the case `rescue/14`.

**How it showed.** A former server still had a stopped copy, was named the standby, and was cut off before its feed began. `standby show` said that the copy was not whole. Yet `rescue` succeeded, and declared the running server's whole tenure lost.

**Cause.** A rescue and a reopening were one request, so the server took any stopped copy for both.

**Fix.** `Reopen` says whether it is a rescue, in both clients. A rescue takes a standby's whole copy. When it is repeated at the server that the chain ends with, it also takes what that server has of the last tenure. Anything older is refused before the order is filed,
so a later `server reopen` cannot use it. `group reopen --server` still takes the old copy, since the owner asks for that.

| Option | Why not |
|---|---|
| The client asks for the lag first | Not built. The choice would be made in one request and used in another, and a repeated rescue has no standby left to ask. |
| Put the mark in the signed order | Not built. It changes a record of the chain, and only the server that chooses the copy ever sees an unused order. |

**Cost.** One byte in `Reopen`, under wire version 5.

**Test.** `last_copies::a_standby_that_was_never_fed_rescues_nothing_from_an_older_copy`, in which the rescue succeeded.
