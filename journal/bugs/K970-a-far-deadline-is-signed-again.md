# K970: an item whose deadline is too far off is signed again and again

**Found** by the engineer of the clients' writes, a model, by reading while mending K789. It was not shown on real processes.

**Cause.** After `DeadlineTooFar` the outbox signed anew, each time with a later deadline. The authority keeps no record of that refusal, so a relay that kept those signings could land each once its deadline had come near.

**Fix.** The item keeps its bytes, and waits. Only if they name an ended epoch, and so can never land, is it signed with the present deadline. Always doing that, as the tester suggested, would double the item in the same way.

**Tests.** The `refusals` of `vectors/outbox.json`, whose old row asked for a new signing.
