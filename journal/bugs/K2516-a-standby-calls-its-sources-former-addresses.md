# K2516: a standby calls its source's former addresses

**Fixed.** Two testers, both models, saw it. The feed and a rescue still worked.

**Cause.** A copy keeps the addresses that its source had when it began. The standby used those to ask for the chain, for vouches and for lost blocks, and to tell its own addresses.

**Fix.** It uses the source's last card, as leases did. A standby that moves also tells its sources at once, and not only under a new leader.

**Test.** `a_standby_ceases_to_call_the_replicas_that_its_source_has_removed`.
