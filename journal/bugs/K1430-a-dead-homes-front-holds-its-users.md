# K1430: a dead home's front holds its users after one failed probe

**Open.** Found by the developer who traced [K1270](K1270-a-live-front-hides-a-rescue.md), a model, and shown on simulated time only.

A home's replicas are dead, and its front answers `Unavailable`. If the client's probe fails because the authority is briefly out of reach, its requests go on failing after the authority is back.

**Cause.** Both routers probe again only after one to two minutes. They cannot tell this home from one that says `Unavailable` because the authority is busy.

**Not tried.** Probing sooner in both cases would add calls to an overloaded authority, and there was no time for the large scenarios that would price that. A front could say that its replicas are gone, which takes a new frame.

**Expected failure.** `a_dead_homes_front_is_left_once_the_authority_is_back`, in `known/healed_splits.rs`.
