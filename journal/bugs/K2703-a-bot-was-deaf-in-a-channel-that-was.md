# K2703: a bot was deaf in a channel that was made again

**Fixed.** A tester, which was a model, found it (`clients7/04`, `rules7/01`). A loss took a channel, its maker repeated it, and open sessions got nothing from it.

**Cause.** Its id was still followed, so nothing asked for a snapshot that had it.

**Fix.** When the list of channels changes and a followed one is not in the session, the session takes a new snapshot. That costs a request for each change of the list, to those who follow a channel that does not exist.

**Test.** `a_channel_that_is_lost_and_made_again_stays_followed_and_is_read_at_once`, and its like in `shared-stores.test.ts`.
