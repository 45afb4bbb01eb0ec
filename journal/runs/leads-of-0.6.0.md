# Leads that nobody has followed

The testers and the authors of 0.6.0's fixes, all models, left these. Most come from reading the code.

| Part | Lead |
|---|---|
| Failed once, not traced | Seed 247 of Rust's `WRITES_SEEDS` (see K1068). A tester's checker found 8 of 143 outbox items out of order. Items said `Failed: Lost` but were in the history. `tail --light` repeated 25 positions after two restores. An unread count was too low after a settlement. |
| Access | A stale grant in flight at a home may let a new tail read briefly past a block. A new owner's first key signs endorsements and mandates until the chain names the recovery key. A stalled tail keeps a finished backfill, with any purged text. |
| Copies | A restored source may make a promised target drop its newer copy. A standby may erase texts that a last disk lists as missing. `forget_offers_on_left_branch` seems to miss some offers. |
| Disputes | A TypeScript client whose home was cut off did not find a rescued group. A backup from before a renewal, reopened with `--anyway`, is called a liar. |
| Time | During a leap's trial a standby shows the whole outage as lag, and a rescue may set the group's time back. |
| Clients | Decisions that 0.5.0 stored have no stamp, as in K974. Two large losses can leave 1,024 failed items, so that `add` fails. An ended tab calls a lost message saved. The simulation and `checks/` do not play an outbox that asks before repeating. |
| Operators | Any owner's dead standby fails the operator's `status`. Where registration is open, a stranger's `unregister` is a commit with no quota. |
| Refills | One over 80 kbit/s failed from its first seconds on the simulated network. |
| Not tried on real processes by anyone but their authors | The fixes of K32, K60, K68, K707, K721, K914, K924, K926, K1030 to K1037 and K1070 to K1074. Power cuts during a refill, restore or upgrade. |
