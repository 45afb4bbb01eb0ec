# K1333: a name that nobody purged goes with its neighbour

**Fixed.** Found by the third tester of stores and rescues, a model, by reading, and then in 2 of 2 runs on real processes. The story passed before the fix of K87.

**How it showed.** A purged range begins at one member's present name, which it does not take. The name in the next slot is purged by itself. A stopped copy follows both purges and goes on. Both names are gone.

**Cause.** The loss gives the stripped name a range of its own. That cut left a range of one slot beside it, and such a range takes a text in use.

**Fix.** Such a remainder is left out if its text is in use. One more way was found by reading: a range that begins at a name in the copy's very last slot is clipped to that slot, and takes it.

**Test.** `a_loss_takes_no_name_that_only_a_range_has_spanned`, seen to fail first.

**The last slot.** A stopped copy now owes a lone text in use only if its successor has stripped it. By reading, a full standby clips a range likewise. Two tries to stage that failed in their set-up. The test, seen to fail first, is `a_loss_takes_the_name_in_the_last_common_slot_only_if_it_was_purged_alone`, in `saved/strays.rs`.
