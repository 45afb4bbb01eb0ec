# K2701: a second process undid a rewind

**Fixed.** A tester, which was a model, found it (`record7/05`). A reader was told to drop messages that a loss may have taken, and went back for them. A sender on the same store then saved, and the reader never got them again.

**Cause.** TypeScript merged cursors by taking the furthest. Rust did too, if both sides had moved.

**Fix.** The side whose trail has followed a loss keeps its cursor. Editions now rank by loss number first, so a process that slept through two losses no longer loses to one that was told of only the first. The cost: what the other process had read and not saved comes again.

**Test.** `a process that has only written undoes no rewind`, and the seeded mixes of two processes in both libraries.
