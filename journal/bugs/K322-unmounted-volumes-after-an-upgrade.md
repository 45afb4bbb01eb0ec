# K322: two volumes that were not mounted after an upgrade held every group

**Fixed** before any release had it. Found by a model, by reading the verdict, and then on real processes.

**How it showed.** After `guildhall upgrade`, the first start had two of its three volumes missing. The server recorded a loss with no word from the operator, and held all groups. The manual says that it waits.

**Cause.** The verdict took any provisional name beside two empty disks for a restore. An upgraded disk has such a name until its first start.

**Fix.** That clause is deleted. A restore and `upgrade --backup` leave no original, which is what the verdict already asks. One seed beside two empty disks now needs `confirm-loss`, and nothing starts that way.

The test is `two_volumes_that_are_not_mounted_at_the_first_start_after_an_upgrade_hold_no_group` in `cli/upgrades.rs`. The row `OEE` of the verdict's test of provisional names is turned round.
