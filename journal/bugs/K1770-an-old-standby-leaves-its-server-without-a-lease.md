# K1770: a standby of 0.6.0 left its upgraded server without a lease

**Fixed: the server stops as it did under 0.6.0.** Found by a tester, a model, on real processes. Only the group's server is upgraded, and then cut off. The standby rescues by 0.6.0's rules after 12 s, and the old server still gave a receipt, which was lost.

**Cause.** A server needed no lease until its standby had stored a witness, and one that speaks another wire version never does.

| Option | Verdict |
|---|---|
| Sign nothing until the standby has been upgraded | The only one that is wholly safe. But another operator's delay would stop the group, and groups of 0.6.0 must go on. |
| Rely on the witness from the start | Its row has no say until it has heard the standby, so a dead standby would stop the group. |
| Ask the standby for the chain in its own version | A second wire to keep, and a call for each group. A cut with the witness on the server's side would still fork. Not built. |
| **A lookout** | Until the standby has answered by these rules, the server signs only within 10 s of reaching it or the third server. A refusal of the version counts, as it did under 0.6.0. |

The lookout only adds a condition to signing, and no rescue rests on it.

**Tests.** `in_each_order_of_upgrades_a_group_goes_on_and_its_server_stops_once_it_is_cut_off`, which grew from the expected failure, and `a_standby_rescues_from_no_server_of_another_release…`. `starts::a_witness_that_speaks_another_version_stops_no_group` has its standby back.

## Where the two are not cut off

**Fixed.** A second reader had called this a price. I had taken it for a second wire. But the call by which servers compare chains, and its answer, have not changed in a byte but the version. And before a rescue serves, 0.6.0 makes that call to the old server for 12 s.

So a server now takes that one call in wire 5, and repeats it so to a server that refuses wire 6. It stands down before the rescue serves, as it did under 0.6.0. In case a cut hid those 12 s, it also asks such a standby, at most 30 s apart. That costs a call for each group, until the standby is upgraded.

**Tests.** `a_server_stands_down_when_a_standby_of_the_earlier_release_shows_it_a_rescue` and `it_asks_such_a_standby_itself_once_a_cut_has_ended`.

## No design closes it behind a cut

The standby's code is released, and rescues on its owner's order whatever this server does. Take an upgraded server that reaches the lookout, while both are cut off from the standby. In one world the standby is dead, and in the other it has rescued the group.
The server gets the same bytes in both, and either stops in both or signs in both. To stop lets a dead standby stop a group, which it did not under 0.6.0. That release has the same fork, with a home on each side of the cut. It ends with the cut, or cannot begin after the standby's upgrade.

**Expected failure.** `two_of_three::a_server_stops_once_a_standby_of_the_earlier_release_has_rescued_behind_a_cut`. Its standby is this release's, with the risk taken and its version set back.

A second reader, a model, upheld this. It is a stated limit.

## The safe design, once the standby has been heard

A server that has heard its standby refuse the wire now takes that standby for its lookout, and stores that. So it signs only within 10 s of reaching the standby itself, until that is upgraded. A third server no longer helps. `in_each_order_of_upgrades_a_group_goes_on_and_its_server_stops_once_it_is_cut_off` now demands that.

**Cost.** A dead standby of 0.6.0 stops the group, until `confirm silence` or a dismissal that takes the risk.

**What stays** is a standby that this server has never heard to be of 0.6.0, because the two have been cut off since its own upgrade. The expected failure is of that kind.
