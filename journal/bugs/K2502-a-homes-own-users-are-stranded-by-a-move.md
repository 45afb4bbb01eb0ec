# K2502: a home's own users are stranded by a move

**Fixed.** Found by a tester, a model. Users whose home was also their group's server never learnt its new addresses, and lost it with its last first replica.

**Cause.** The home sends a card to a user who has other addresses than the server. It compared theirs with those of its own start.

**A second, found by reading.** With no `public_addresses` the card was the config's tables. So after a mistyped move of all three it named only hosts that did not exist, before any command was given. A story in which that strands a member was tried, and did not show it.

**Fix.** The home compares with the present card. That has the [lineup](../decisions/one-lineup.md)'s addresses first, and then any others that the config lists.

**Cost.** During a move a card has up to eight addresses, of which some may not answer.

**Tests.** `a_homes_own_users_follow_it_by_a_write_or_by_an_open_tail` and `a_card_has_the_present_replicas_whatever_the_config_lists`.
