# K979: after a loss, the guide's bot announces two winners

**Open.** Found by the tester of the clients' fixes, a model, who ran the guide's bot through a restore. One match then had two announcements, of different winners.

No fix has been tried yet, and it has no test.
