# K31: members who stayed connected missed new addresses

**Found by** the testers of the operator's tools, of volumes and of returns, all models (the tester's scripts `operator/09`, `volumes/4` and `returns/5`).

| How it showed | Cause | Fix |
|---|---|---|
| A tail or a writer was cut off once all three replicas had moved | No answer names addresses, and only a direct Rust session asked for them | A home sends the card ahead of its answer if the user's lookup names other addresses. A direct TypeScript session asks when it reopens. A client with no home elsewhere asks after an answer, at most once in 2 s. The command line saves its home's new addresses. |
| Homes never reached a server that was restored at new addresses | The card's serial was the backup's time | The card is dated again once the time is confirmed |
| `register` could not be repeated once registrations were closed, or the disk was full | The refusal came before the look for the account | A repeat gives `Done` |

**Options.** A serial in each answer, or a frame behind it, would reach released clients that cannot decode it. A `Chain` ahead of a home's answer is one that they
take already, so they are mended too. Asking after every direct answer doubled the requests of a crowd whose home is cut off, and of paging, so those do not.
At first a home also sent the card when the lookup named no addresses, which only added frames.

**Tests**, in `crates/server/tests/server/moves.rs`: `members_learn_new_addresses_by_whatever_they_do` (with no home, the authority or another as home; writing or
following), `a_server_that_is_restored_...` and `a_user_can_repeat_their_registration_...`. All three were seen to fail without the fix. TypeScript has one in `moves.test.ts`.

**Cost.** A client with no home makes one more small request beside a live one, at most once in 2 s.

**A writer whose home is down** for all of the moves learnt nothing at first. A direct request now names the serial of the card that it holds, and a newer one is stapled to the answer.
`a_member_who_only_writes_learns_new_addresses_while_their_home_is_down` shows that in Rust. It was written afterwards, and so was never seen to fail.

**Scripts.** All three pass, with and without their control.
