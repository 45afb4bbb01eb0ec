# K979: after a loss, the guide's bot announces two winners

**Fixed.** Found by the tester of the clients' fixes, a model, who ran the guide's bot through a restore. One match then had two announcements, of different winners.

**Cause.** The result's id came from the circle's, and a circle that is made again after two minutes has another.

**Fix.** Both bots take it from the author hash of the circle's creation, which every signing keeps. Looking the command up in the outbox would fail once 1,024 ids have passed.

**Test.** The tester's case. CI has none, since the bots as they are need over two minutes of real time for it.
