# K2720: one position picked two lost commits

**Fixed.** A tester, which was a model, found it in this round. `lost --dismiss --only 3` also dismissed a ban at 3 of another stream.

**Cause.** It compared only positions.

**Fix.** It takes `STREAM:POSITION`, and refuses a bare position that fits two streams.

**Test.** `a_position_that_two_streams_have_lost_picks_neither`.
