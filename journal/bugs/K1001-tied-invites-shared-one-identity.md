# K1001: `lost --repeat` dropped one circle's invite

Found by the tester of the page, a model. The fix of K150 caused it. A limited link to two circles was lost in a restore. The repeat exited 0, and one circle's invite stayed lost.

**Cause.** A salt begins with the time, and the tie took all the rest. So the two salts were equal, and the record of writes took them for one write.

**Fix and test.** Those of [K1000](K1000-a-tied-invite-showed-a-hidden-circle.md): each salt now depends on its own invite's key.
