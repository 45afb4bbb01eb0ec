# K1117: the page's box drops a living home

**Fixed.** Found by the tester of replaced keys, a model. A page cannot call another home, so its user ticks the box. That took the other home off the list, and the next replacement missed its groups with no warning.

**Cause.** The user's word gave up every home that had not answered, also one that was never called.

**Fix.** A home for which the transport has no address stays listed.

**Cost.** Such a user ticks the box at each replacement on the page. Only a native client can give that home up.

**Test.** "the user's word drops no home that the transport cannot call" in `clients/typescript/test/recovery.test.ts`.
