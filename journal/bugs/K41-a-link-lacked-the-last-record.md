# K41: a link from `Group::link` lacked the chain's last record

**Found by** the simulation, at seed 1304142. Its test was then changed to use `invite`.

**How it showed.** After a change of owner, such a link did not bring a member off a rival branch.

**Cause.** `link` asked nobody, and no ordinary answer tells of an owner's record. Learning it from the tail would miss a maker with no session.

**Fix.** `link` is now asynchronous, and asks the authority as `invite` does. So it also names members' homes. The old behaviour has the name `last_known_link`.

**Tests.** The simulation's `come_back` makes its link with `link` again, from the first invite. `a_link_to_an_earlier_invite_names_a_record_that_its_maker_had_not_heard_of`, in
`crates/server/tests/server/rival_branches.rs`, shows both: the old way lacks the record, and `link` has it.

**Cost.** One request, and two if a record is lacking. Callers add `.await?`.
