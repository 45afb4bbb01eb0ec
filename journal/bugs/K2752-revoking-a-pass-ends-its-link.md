# K2752: revoking one pass ended its link for everyone

**Fixed.** A tester, which was a model, found it (`rules7/07`). `invite revoke` of a pass said "Revoked", and the group's lasting link was gone for good.

**Cause.** The commands that name an invite took a pass for the link that it was made from.

**Fix.** They refuse a pass, and name the ban that stops its user and the id that stands for the link.

**Test.** `a_stranger_looks_and_enters_once_by_a_pass`, of the command line.
