# K2403: a whole voter was voted out during a refill

**Fixed.** Found by the tester of one server's core (`core7/04`), a model.

**How it showed.** A pause of 4 s during a fellow's refill stopped writes until the refill ended.

**Cause.** The empty replica's rejections counted as answers, so the whole one seemed spare. The change then needed the empty one to commit.

**Fix.** A voter goes only if those that are whole and level can commit without it.

**Test.** `refills::no_whole_voter_is_voted_out_in_favour_of_one_that_is_being_refilled`.

**Cost.** None known.
