# K526: a tail that is opened just after a split goes direct

**Fixed.** It cost the authority a connection for 30 to 60 s. Nothing was missed.

A relay between a home and an authority accepted each connection and swallowed its bytes, for 15 to 19 s. The home's handshakes hung, and it began new ones every 5 s.
So it said `CutOff` for 0.2 to 5.1 s after the relay was mended. A user left, another joined, and that one opened a tail.

| Build | Tail opened before the home's next handshake | After it |
|---|---|---|
| 0.4.0 | Never: in each run the leave and the join ended only after that handshake | 8 of 8 through the home |
| `7805a40d` | 5 of 5 direct | 6 of 6 through the home |

Three runs of each build waited for the handshake on purpose. The first guess was that the home had become slower to come back. It has not: both builds dial at the same moments.
But users now get past a home that is cut off sooner, so one can be told `CutOff` in its last second, and the router then rests that home for its usual time.

| Option, not built | Cost |
|---|---|
| A new handshake each second while cut off | Five times the handshakes at an authority that is only swamped |
| End the rest once the home says `Idle` | A home that flaps, or lies, could draw its users back again and again |

A second reader, a model, left out the leave and the join, and opened the tail as the relay was mended. It then went direct in 4 runs of 4 with 0.4.0, and in 4 of 4 at `aa2afcf0`.
Their homes had a trunk again after 1.0 to 3.1 s, and after 2.1 to 2.9 s. The tail is placed within 0.6 s, so a handshake each second would often come too late as well.

**Fix,** in both libraries. A home that was dead, silent or cut off is left alone for half to all of the time that its trouble has lasted, from 2 to 4 s up to the old 30 to 60.
A trouble ends only after a minute at home, so one that comes and goes is soon rested as long as before.

**Tests.** `crates/server/tests/known/healed_splits.rs`, which was the expected failure, and the router's story `a_home_that_comes_and_goes`.

**Cost.** A home that stays dead is checked about five more times by each user, in its first minute.
