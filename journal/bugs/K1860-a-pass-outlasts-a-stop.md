# K1860: a pass outlasts a stop

**Fixed.** Found by a reader, a model, from the code. No release had it.

While a leap of time waits for a word, a join is put off if its invite may have ended. That did not look at the join's pass, and a preview asked neither. So a pass of ten minutes admitted days later.
Both now ask whether the earlier of the two is due. The test is `a_pass_that_may_have_ended_during_a_stop_neither_admits_nor_shows_a_preview`.
