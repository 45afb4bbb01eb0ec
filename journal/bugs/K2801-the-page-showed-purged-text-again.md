# K2801: the page showed purged text again after a restore

**Fixed.** A tester, which was a model, found it (`page7`, 3).

**Cause.** The page read anew each row whose purge was lost, on purpose, and remembered no purge.

**Fix.** The browser keeps the ranges of the purges that it has seen, and the author hashes of the messages that those and retractions took. No later commit gets a lost position, and a message that is sent again keeps its hash, so both stay hidden. An expiry is left out, since it comes again by itself. So is `Missing`, whose texts a later copy should bring back.

**Cost.** Up to 1,024 of each for a group, about 150 kB of local storage. A moderator who lets a lost purge go cannot make the text show in such a browser.

**Left.** Names and topics are state, and one whose purge is lost shows again (K2809).

**Tests.** "a message whose purge was lost stays withheld" took the place of a test that asserted the opposite. `lost-channels.test.ts` has a text that is sent again.
