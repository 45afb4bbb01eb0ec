# K2512: `server reopen --from` rescues a group that this server blocks

**Fixed.** Found by a tester, a model. The group's own server then stood down, and nobody served it.

**Cause.** Only an owner's own rescue checked for a block of the group or of its owner.

**Fix.** The operator's does too, and reports such a group as blocked. A group that it leaves out is now "not rescued", where it was "held", since it may be served where it was.

**Test.** `the_operators_rescue_leaves_out_a_group_that_the_standby_blocks`.
