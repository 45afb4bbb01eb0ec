# K2753: a channel showed seals from below the floor

**Fixed.** A tester, which was a model, found it (`rules7/09`). A newcomer to a `since_join` channel learnt its size at each earlier handoff.

**Cause.** The answers to `Seal` and `Open` compared a seal with the grant's own floor, which is 0 in a channel.

**Fix.** Both use the channel's floor. The exception for the tenure of a user's first stay goes by their stay in the group.

**Test.** `old_seals::a_channel_hides_the_seals_below_a_latecomers_floor_too`.
