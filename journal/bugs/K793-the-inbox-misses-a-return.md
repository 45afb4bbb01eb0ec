# K793: the inbox never notices a return by another device

**Fixed.** Found by the tester of the clients, a model: the case `devices/08`.

**Cause.** Once the user was out of a group, both inboxes waited only for an act of the same device. A loss that undid a kick went unnoticed too.

**Fix.** They also ask once a minute. An outsider has no tail, so nothing could tell them, and waking on the home's markers would miss a user with no home.

**Costs.** One request a minute for each group of an inbox that the user is out of.

**Tests.** `a_return_by_another_device_is_noticed`, and its twin in `lost-stays.test.ts`.
