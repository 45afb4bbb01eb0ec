# K2721: following a channel marked an unread group as read

**Fixed.** A tester, which was a model, found it in this round.

**Cause.** `channel follow` opened a session so as to have a cursor, and a group's first session places every stream.

**Fix.** It opens none in a group that has not been read.

**Test.** Only the tester's script shows it.
