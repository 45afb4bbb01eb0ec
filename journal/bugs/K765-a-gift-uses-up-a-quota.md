# K765: a circle's owner uses up another member's quota

**Fixed.** Found by the tester of the guards, a model, on 0.5.0: the case `guards/09`.

**How it showed.** With a quota of one, a member who was passed a circle could make none. **Cause.** The quota counted circles owned, and nobody is asked before they are made owner or heir.

**Fix.** It counts those that they made and still own: their row is from position 0. Counting a circle against its maker for good was rejected. Others could keep it alive after she left, and her quota would show whether they had.

**Cost.** None in what two accomplices can make: passing a circle on already freed its maker's quota, and was never refused by the taker's.

**Test.** `a_circle_that_is_passed_to_someone_leaves_them_their_quota` in `whole/doors.rs`.
