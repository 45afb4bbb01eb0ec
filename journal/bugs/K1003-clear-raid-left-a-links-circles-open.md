# K1003: `clear-raid` by an invite's id left the link's circles open

Found by the tester of the page, a model. Any member who held the leaked link could still enter its circle.

**Cause.** Only a link's text named its other invites.

**Fix.** The command also pauses each invite to the user's circles that has the same maker and expiry. Reading the ties would miss unlimited links, and those below the floor. Another link of the same second is paused too, and `invite resume` undoes that.
`invite revoke` by id still takes one invite, as documented, since scripts revoke a link's ids in turn.

**Test.** `a_raid_that_is_named_by_an_id_closes_the_links_circles_too` in the command line's `moderation.rs`.
