# K2416: a plan alone made commits need two zones

**Fixed.** Found by the tester of K2401's fix (`t-fixes/02`), a model.

**How it showed.** Voters in zones `aab` were being moved to `abc`. Until the newcomer voted, a crash of `b` stopped the server, with two of three voters up. No release had this.

**Cause.** The rule for zones went by the plan, which the voters did not meet yet.

**Fix.** It begins once the voters are spread as planned, and then lasts for as long as the plan is. So it also outlasts the removal of a lost zone's members.

**Test.** `voting_out::voters_that_have_yet_to_be_spread_over_zones_go_on_without_any_one_of_them`.

**Cost.** None.
