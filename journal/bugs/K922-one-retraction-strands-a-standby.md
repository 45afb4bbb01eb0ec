# K922: one retraction during an outage strands a standby

**Fixed.** Found by the tester of the record, a model, on real processes of 0.5.0.

**Steps.** A standby with disks of 400 MiB holds a group of 200 MB. Stop it. Send a message, and then 1.2 MB a second for 10 s. Retract that message and an old one, and start the standby.
It began a second copy, filled its disks, and two minutes later was still behind, with the old text. Without the first retraction it caught up in seconds.

**Cause.** No cut was folded while a withheld slot lacked its purge, so the backlog passed its 8 MiB.

**Fix.** [It folds such cuts](../decisions/a-standby-may-owe-purges.md), which also has the options and what is left.

**Cost.** A rescue in the middle of a catch-up shows those texts as missing, and lacks the purge's own commit.

**Test.** `it_catches_up_with_no_second_copy_and_can_rescue_on_the_way` in `saved/lagging_standbys.rs`.
