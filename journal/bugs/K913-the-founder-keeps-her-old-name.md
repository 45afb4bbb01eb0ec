# K913: light readers show the founder under her founding name

**Fixed.** Found by the tester of members' rights, a model.

**Cause.** `join`, `history --light` and `tail --light` looked her name up, and then learned the one in the `Create` over it. They skip the `SetName` that would have put it right.

**Fix.** For a reader who skips, a name in a commit never replaces one that was looked up, and is itself looked up before its next use. Learning none at all would have left the user's own join without a name.

**Test.** `a_light_reader_shows_the_founder_under_her_present_name`.
