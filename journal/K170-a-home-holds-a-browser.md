# K170: a home can keep a browser from the authority

**Open, and no fix was tried.** Found by a second reader, a model, among the promises, where it had been written as an exception. Shown against mock servers only.

**Cause.** A browser can call only web addresses, and a link's hints have none. It learns the authority's from the card that comes with the chain, and a newcomer can ask only their home for that.
So a silent home leaves them with `Unreachable`. An authority with no web listener cannot be reached by a browser at all.

**Left to try.** Web addresses in links, which is a new format of link.

**Test.** The expected failure in `clients/typescript/test/browsers.test.ts`. Its control, a client that can call any address, gets through.
