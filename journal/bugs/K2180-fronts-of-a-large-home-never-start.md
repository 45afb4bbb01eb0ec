# K2180: the fronts of a large home never start

**Fixed,** but for what a change of replica costs. Found on [opening night](../runs/opening-night.md), before any traffic: the largest home has 7 million accounts and 24 fronts, and none of them served after three minutes.

A front's watch began by listing every account in one job, and looked each up again in a hash table. Eight such jobs for each replica took three quarters of its processor. The replica missed its heartbeats, so each front gave up and began anew, while its last job ran on. The logs held over twenty elections.
Freezing the fronts, and waking one every two seconds, ended it within a minute.

A first guess was that `/status` counts accounts. It does not.

| Option | Verdict |
|---|---|
| A longer wait for heartbeats | It only moves the size at which this happens |
| No mirror: ask a replica for each user | A front could not admit anyone while its replicas have no quorum |
| **List a frame's worth at a time, as the front reads** | Chosen. A watch that is given up costs nothing more. |

The tests are of the listing, and of an account that is closed meanwhile. No test has the collapse itself, which needs millions of accounts.

**Open (K2183).** A front still takes 32 bytes for each account whenever it changes replica: 224 MB here, and eight fronts at once. It serves meanwhile, but on the link that its joins use. A sum for each range of handles would let it skip what it has.
