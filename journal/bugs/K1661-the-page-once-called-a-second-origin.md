# The page once called a second origin

**The test was wrong, and is replaced.** At a load of 300, Chrome's visit in `web/test/browsers.test.ts` called one origin besides its
home. Firefox's passed. The log does not say which server that was, or when.

| Tried in Chrome | This round's main | 0.6.0 |
|---|---|---|
| The test as it is | No other origin, 4 runs | Not run |
| A wait of 32 s before or after the handoff, so that a spot check is due | No other origin, 4 runs | The same |
| The home's front paused for 2.5 s after the handoff | Two other origins, 2 runs | The same |
| The same before the handoff, with a message under way | Two other origins, 2 runs | Not run |

A page probes the authority when its home is silent for 1.5 s, and asks a former authority whose vouch is late. Both are by design,
and load can bring either about. But the pause gave two origins and the failure had one, so a missing vouch is not ruled out.

## The cause

It came again, in Firefox at a load of 100: two calls to one other origin, 4 ms apart, and then two to the home. No slow answer came first, so the guess of a silent home was wrong.

A pause of the home's replica, and not of its front, gives that pattern. The front then says `Check` on both of the page's tails. The page has the authority sign each (`Attest`), and brings that back (`Reached`).
A pause of 0.8 s during the handoff gave exactly one other origin, in both browsers. That is by design. The failed runs did not record the kinds of their calls, so this is a match of patterns, and no proof.

The test asked that a page never call another server, which holds only while its home works. It now asks the same up to the first moment at which the home was late with a frame, or said that it cannot serve. Other resources must always come from the home.

| Run, in both browsers | Outcome |
|---|---|
| No pause, three times | No trouble was seen, so the assertion was the old one. |
| A foreign call added to the list, with no pause | Fails |
| Six pauses of the replica or the front, from 0.8 to 7 s | Passes. In 11 of the 12 the old assertion would have failed. |

A late vouch is no excuse, so that would still fail it.

It has no expected failure. Every way that is known to bring it about is the page doing what it should.
