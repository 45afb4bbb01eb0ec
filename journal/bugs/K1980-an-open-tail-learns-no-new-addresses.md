# K1980: an open tail learns no new addresses

**Fixed.** A card is stapled only to an answer. A direct tail that stayed on one connection while its server moved to other hosts thus kept the first addresses, and was stranded once those were stopped.
`placing::a_server_grows_to_five_and_moves_…` showed it, and was at first weakened: it started an old address again before it looked at the tail. It has its first form back.

| Option | Verdict |
|---|---|
| Send the card as a frame in each tail | One frame for each reader, but a new path through hubs, and `Chain` in a tail means a handoff to both clients. |
| **End the tails when the card changes** | Chosen. Their readers resume at once, as at a planned stop, and the answer has the card. Neither client changes. It costs each direct reader one return for each change of addresses. |

`moves::a_tail_that_stays_open_learns_the_addresses_that_its_server_takes_while_it_runs` fails without the fix.
