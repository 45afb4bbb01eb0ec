# K2717: a lost lasting link was dropped after a change of key

**Fixed.** A tester, which was a model, found it in this round.

**Cause.** A lost invite was taken to have ended with the key that made it.

**Fix.** Not one that the record shows to be lasting.

**Test.** `a_lost_lasting_link_is_repeated_under_the_owners_next_key`.
