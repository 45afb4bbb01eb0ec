# K706: a tail through a home was mute after a new key, or a return to a dormant circle

**Fixed.** Found by the testers of what a member sees and of the record, both models (the cases `fronts/02` and `ledger/04`).

A home that still holds a feed follows it again from the feed's end, which may lie before a `Certify` or a `Close`. Sending that commit ended every grant with `joined` before it, and neither moves `joined`. So it ended the grant that had just been made, and nobody was told.

Granting anew after each such commit would have worked too, at a lookup each time. But the question is whether the grant was made before the commit, and its `size` says exactly that. A grant now ends only with a commit at or after its `size`. It costs nothing.

**Tests**, which failed without the fix: `a_new_key_does_not_end_the_grant_that_was_made_for_it` and `the_closing_of_a_dormant_circle_does_not_end_the_grant_of_one_who_is_back`.
