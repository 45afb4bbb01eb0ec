# K590: a join at the target's own home asked the source

**Closed.** A home that has become the authority while it carried a request adds the former server to the vouches that are wanted.

It cost three round trips, and no answer was wrong. In a trace the home answered after 130 ms, and the client was in after 359.

An old link does not name the source, so the request did not want its vouch. The client learnt of the source from the chain that its home sent ahead.
After the switch no other server carried the answer, so the client needed the source's word, and called it on a new connection.

The test is `no_join_at_the_targets_own_home_asks_the_source_although_its_link_does_not_name_that`. The earlier one had all its joiners at a third home.
