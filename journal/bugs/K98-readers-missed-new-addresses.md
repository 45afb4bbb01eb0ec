# K98: members who only read were cut off by a change of address

**Fixed.** Found by the second tester of the clients, a model. It is what [K31](K31-members-missed-new-addresses.md)'s fix left.

| How it showed | Cause | Fix, in both libraries |
|---|---|---|
| A member with no home who only read pages or listings was unreachable for good after all three replicas had moved | A client asked for the card only after live requests | It asks after pages and listings too, at most once in 2 s. A session's own reading of a gap does not, since crowds do that together. |
| A member who followed the move in one group lost their other groups at that server | Each group kept a card of its own | A client keeps the newest card of each server for all its groups. The command line saves it with each of them, by `GroupState::follow_move`. |

**Tests**, each seen to fail: `a_member_who_only_reads_learns_new_addresses_for_all_their_groups_at_that_server`, `new_addresses_that_one_group_has_learned_are_saved_for_the_others_at_its_server`,
and TypeScript's "a member with no home who only reads asks for new addresses" and "new addresses serve each of a client's groups at that server". The tester's script passes, with and without its control.

**A changed test.** `a_page_that_comes_slowly_is_asked_for_once` counted every request. It now leaves out those for the chain, and still allows one for each page.

**Cost.** One small request in 2 s beside a direct export.
