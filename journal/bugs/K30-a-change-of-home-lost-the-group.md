# K30: a change of home and a retirement lost the group

**Found by** the tester of a recorded run with partitions, a model (the tester's scripts `record/1a` and `1b`).

**How it showed.** A member ran `home change`, and the group was then handed off and its old server retired. Every later command exited 3, for good.
The other order did the same.

**Cause.** A group keeps a home's card only if that home passes a request on while the roster names it. The new home's one request came before the
`SetProfile`, which then went direct, and dropped the old home's card. In the other order, the profile forgot the one server that had been told.

**Fix.**
- After a `SetProfile` that names the client's home, both clients send one request through that home. `home change` and `register` fail, and say to
  repeat them, if that gets no signed answer.
- Both clients store the home among each group's hints. `home change` adds the former home first, for profiles that an earlier release saved.

Having the authority keep the card at the `SetProfile` would not do: it has the card only while a trunk is open, and the home might not know the group.

**Tests**, seen to fail without the fix: the two `a_member_who_..._home_...` in `crates/server/tests/server/moves.rs`. `crates/guildhall/tests/cli/moves.rs`
has both orders on real processes. TypeScript has one in `homes.test.ts` and one in `moves.test.ts`.

**Cost.** One more round trip for each `SetProfile` through a home, of at most 5 s. One more hint in each stored group.

**Scripts.** `record/1a` and `1b` pass, with and without their control.

**A request that another replica took.** Only the trunk's replica has a home's card, and a busy home spreads its requests. A replica that lacks a wanted card now asks its
fellows to keep it. The test is `a_home_is_told_of_a_handoff_whichever_replica_took_its_request`, seen to fail without it.

**Over 4,096 homes.** A group kept no more cards, so further homes were never told, and one member's keys could take every place. Now that a card
is [booked against the memory](K52-one-user-filled-the-memory.md), that limit is gone, except in the replay of an earlier format's log. One group's silent homes could then
hold all of a log's 64 calls for much longer, so a group has 48 of them. The tests, seen to fail without each part, are `every_home_in_the_roster_is_told_of_a_handoff` in `machine`
and `crates/server/tests/server/many_homes.rs`. Nothing was run with that many real homes.

**What remains**, by reading. A full authority keeps no new card until a later request of that home's finds room. A group's honest homes wait among its own silent ones.
