# Leads that nobody has followed

The testers and the authors of 0.6.0's fixes, all models, left these. Most come from reading the code.

| Part | Lead |
|---|---|
| Memory | The log does not wait while checkpoints fail, so K700 may return on a full disk. Kicks and new keys may kill a standby as K924's renewals do. |
| Access | A stale grant in flight at a home may let a new tail read briefly past a block. A new owner's first key signs endorsements and mandates until the chain names the recovery key. A stalled tail keeps a finished backfill, with any purged text. |
| Disputes | A TypeScript client whose home was cut off did not find a rescued group. An offer beyond a beaten branch's last tenure may make the next handoff to that server fail once. |
| Time | During a leap's trial a standby shows the whole outage as lag, and a rescue may set the group's time back. |
| Clients | Decisions that 0.5.0 stored have no stamp, as in K974. Two large losses can leave 1,024 failed items, so that `add` fails. Each wider run of `WRITES_SEEDS` has found something, and none has passed over 60. |
| Members | Revoking by an invite's id may leave the circle of a `--with` link open. `home change` on a device that lacks a group may leave the former home named there. The libraries' `purge` gives a receipt for an application key. |
| Refills | One over 80 kbit/s failed from its first seconds on the simulated network. |
| Not tested by anyone else | The fixes of backups, damage, refills, orders, lagging standbys and links. Three branches, and disputes with recovery keys, fronts or the page. Power cuts during a refill, restore or upgrade. |
