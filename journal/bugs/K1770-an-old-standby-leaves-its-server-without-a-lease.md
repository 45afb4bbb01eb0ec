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

**What stays.** A standby of 0.6.0 asks for nobody's word. If it rescues while the upgraded server still reaches it or the lookout, the two cannot tell each other, and the group forks until they can. That is a rescue with `--risk-fork` under another name, and the manual says so. It ends with the standby's upgrade.

**Tests.** `in_each_order_of_upgrades_a_group_goes_on_and_its_server_stops_once_it_is_cut_off`, which grew from the expected failure, and `a_standby_rescues_from_no_server_of_another_release…`. `starts::a_witness_that_speaks_another_version_stops_no_group` has its standby back.

## No design closes the rest

The standby's code is released, and rescues on its owner's order whatever this server does. Take an upgraded server that reaches the lookout, and is cut off from the standby. In one world the standby is dead, and in the other it has rescued the group.
The lookout cannot read what the standby says. So the server gets the same bytes in both, and either stops in both or signs in both. To stop lets a dead standby of 0.6.0 stop a group that it did not stop before the upgrade.

A second wire, at the server and at the lookout, would tell it sooner where there is no such cut. It would not bind the standby to wait for that.

**Expected failure.** `two_of_three::a_server_stops_once_a_standby_that_speaks_another_version_has_rescued`. Its standby is this release's, with the risk taken and its version refused.
