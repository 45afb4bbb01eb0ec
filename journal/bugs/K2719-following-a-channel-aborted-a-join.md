# K2719: following a channel aborted a join

**Fixed.** A tester, which was a model, found it in this round. `join` or `resume` failed with a bare `AbortError`, which is probably the one that `record7`'s load met.

**Cause.** A change of channels aborts the session's present round, and only an open session takes that for a renewal.

**Fix.** Until there is a session, the wish is only noted.

**Test.** `a channel that is followed while a session opens is in it`.
