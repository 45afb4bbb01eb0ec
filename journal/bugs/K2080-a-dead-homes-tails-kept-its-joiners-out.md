# K2080: a dead home's tails kept its joiners out

**Fixed.** A dead home's readers took every place at the authority, and missed their home's return. [The design](../decisions/a-dead-homes-crowd.md) has the causes and the figures.

**Tests.** The router's stories of a crowd, `one_groups_tails_leave_an_eighth_of_the_users_places_to_others` and `guests_give_way_down_to_half_of_the_seats_but_not_to_their_like`.
