# The page once called a second origin

**Open, and the cause is not known.** At a load of 300, Chrome's visit in `web/test/browsers.test.ts` called one origin besides its
home. Firefox's passed. The log does not say which server that was, or when.

| Tried in Chrome | This round's main | 0.6.0 |
|---|---|---|
| The test as it is | No other origin, 4 runs | Not run |
| A wait of 32 s before or after the handoff, so that a spot check is due | No other origin, 4 runs | The same |
| The home's front paused for 2.5 s after the handoff | Two other origins, 2 runs | The same |
| The same before the handoff, with a message under way | Two other origins, 2 runs | Not run |

A page probes the authority when its home is silent for 1.5 s, and asks a former authority whose vouch is late. Both are by design,
and load can bring either about. But the pause gave two origins and the failure had one, so a missing vouch is not ruled out.

The assertion is unchanged. It now lists each call's start and first byte, which will show whether a slow answer of the home came first.

It has no expected failure. Every way that is known to bring it about is the page doing what it should.
