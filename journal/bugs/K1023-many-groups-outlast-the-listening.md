# K1023: many groups outlast the listening

**Fixed.** Found on real processes by the tester of [the start rule and the lease](../decisions/the-start-rule-and-the-lease.md), a model, before any release had it.

A reverted source with no witness gave receipts in 17 of 30 groups that it had handed off, at 150 ms. Its successor showed the chains one by one, and it listens for 5 s. They now go 64 at once.

Several hundred groups would still have outlasted it. The cause was that each group had to be told, although one chain proves the rollback: only the log signs a handoff, so a tenure that is shown its own, and still governs, has gone back.
The server now holds every group then, as for a lost tick. That also stops those which went to a server that is down, or nowhere. To listen for as long as chains are shown would not have, and any caller could have prolonged it.

**Cost.** The other groups need `server reopen`, and their loss is dated 1970, since the log cannot tell when it went back.

**Test.** `one_forgotten_handoff_stops_the_groups_of_which_the_source_is_not_told` in `one_history/starts.rs` failed without it. If no chain comes within 5 s, that is [K61](K61-a-former-authority-gives-receipts.md).
