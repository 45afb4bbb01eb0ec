# K740: a backup followed a rollback of keys and tokens

**Found by** the tester of the operator's tools, a model: the case `backup/01`. A home went back to a copy of its files, and `backup` overwrote a key's replacement and a token's revocation.

**Cause.** A log's lineage counted only writes to groups. Everything else was compared by hand, or by the log's time, which one new command defeats.

**Fix.** A command of format 5 names the process that proposed it, and the lineage counts them all: accounts, vaults, rulings, amendments, a standby's appointment. Only the runs of an incoming copy are not counted, and those are compared by their heads.
A count that has fallen never catches up, so the refusal lasts with no note in the directory, and ends if the real disks return. A loss that the lineage does not show, as of commands that 0.5.0 logged, leaves the empty file `refused`.

**Not chosen.** Counting four more kinds of command leaves the next kind out. Noting every refusal would spoil a good directory after one run against a trial's disks.

**Cost.** Nine bytes a command. A rollback that lost nothing but a tick is refused too.

**Test.** `whole_backups::a_home_that_has_lost_any_change_is_refused_for_good_and_its_backup_stays_as_it_was`.
