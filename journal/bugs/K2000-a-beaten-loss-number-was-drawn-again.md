# K2000: a loss could draw the number of a beaten branch

**Fixed.** Found by a model, from a test that had failed once before when a draw moved.

A twin reopens a group, and the owner's record then beats its branch. The real server never sees that branch, and is later restored. It asks the homes before it numbers its loss, but they showed only undecided rivals. So it could draw the beaten number again, and share those positions.
The test asks for a higher number, and had passed by chance.

**Fix.** To a caller that shows its own chain, `Branches` also has the beaten ones. Clients show none, so a settlement sees what it saw.

**Test.** `losses::an_owners_record_beats_a_weak_reopening_and_its_readers_get_back_what_they_passed_over`.
