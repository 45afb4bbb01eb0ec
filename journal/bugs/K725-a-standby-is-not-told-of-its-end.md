# K725 and K911: a standby never hears that its appointment has ended

**Fixed.** K725 was found by the testers of rescues and of the operator's tools, both models, on real processes: the cases `rescue/07` and `restore/10`. K911 was found by a later tester of the operator's tools, also a model.

**How it showed.** A standby was named after the last backup, and the group was reopened from that (K725). Or a dismissed standby was restored, and cut off for its first 5 s (K911). Each said "following", passed `status`, and kept text that was purged since.
Nothing told the owner that a reopening leaves the group with no standby.

**Cause.** Only the group's server passed the news on, and only to a standby that its own data named.

**Fix.** A standby that gets nothing for 20 s asks its source and the group's witnesses for the chain, and goes on asking. Meanwhile its `status` fails. `group reopen` says that the group has no standby, as `rescue` did.

Having the owner's client tell the standby was not built. It would miss a standby that is down, and K911.

**Cost.** While a source is dead, about ten calls every 20 s for each of its groups, and a failing `status` at the standby.

**Tests.** In `feeds`, each seen to fail: `a_standby_that_was_named_after_the_backup_erases_its_copy_after_the_reopening`, `a_restored_standby_hears_of_its_dismissal_although_it_was_cut_off_at_its_start` and `both_servers_report_a_standby_that_is_not_fed_until_it_is`.
