# K1430: a dead home's front holds its users after one failed probe

**Fixed.** Found by the developer who traced [K1270](K1270-a-live-front-hides-a-rescue.md), a model, and shown on simulated time only.

A home's replicas are dead, and its front answers `Unavailable`. If the client's probe fails because the authority is briefly out of reach, its requests go on failing after the authority is back.

**Cause.** Both routers probe again only after one to two minutes. They cannot tell this home from one that says `Unavailable` because the authority is busy.

**Fix.** An overloaded authority now shows as `Busy` with its signed word, and a home holds requests through an outage. So `Unavailable` is the home's own trouble, and both routers probe again after a gap that doubles from 1 to 32 s.
That costs an authority less than a home that is plainly dead does. A move puts the count of failed probes back to one, or the next would have 16 s, and the request would fail first.

**Tests.** The expected failure `a_dead_homes_front_is_left_once_the_authority_is_back` now passes, in `reachable/fronts.rs`. `routes.json` has the story.
