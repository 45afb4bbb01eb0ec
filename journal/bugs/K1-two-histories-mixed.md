# K1: two histories mixed

**Fixed.** What remained concerned the first start on files from before 0.4.0. [An upgrade now compares their content](../decisions/an-offline-upgrade.md), and the gate's guess is gone. The rest is the earlier record.

**Found by** the testers of the operator's procedures, of the log, of disks and of volumes, all models.

**How it showed.** Three hosts booted once with the volume not mounted. A rolling restart then erased all three real disks, with
`status` content at each step. A backup beside two replicas that had been started empty was served unheld, and forked. A disk from before
a restore overwrote newer commits, and one from a trial of a backup held a healthy server for good. A damaged only copy was erased because
two empty replicas called themselves whole.

**Cause.** A directory's stamp named a replica, not a history. Raft takes entries at equal positions for equal, and lets the higher term win.

**Fix.** A history has a name (`crates/log/src/history.rs`): a root drawn when the log is new, and a branch drawn at each loss. It is in the index,
each segment, each checkpoint's mark and every letter. Nothing is taken from a letter of another history: no entry, vote, clock or loss.
A starting replica that meets one stays at its gate, and does not trim, save the time or pin its end. An empty one takes its peers' name only if they
agree. `Intact` and the damaged log's question need the same history. `status` lists the names, and the step.

## Who draws the name

| Option | Verdict |
|---|---|
| The leader, in a record of the log | Weighed on paper. A replica that crashes before it has the record looks just like a disk from before the restore. Telling them apart needs the branch's position, and an uncommitted record can be overwritten by another leader's. |
| A hash of the old name and the loss's term | A trial of a backup and the real restore would get the same name. |
| Terms that leap by a random amount | Too few bits, and unreadable terms. |
| **All three, at the gate** | Built. The gate needs all three anyway. Each notes an offer durably before anyone uses it, so a crash leaves nobody behind. |

Two of my mistakes were caught by the existing test of a survivor, as a log that never came back. An offer was read from an answer of the history before,
and a request was repeated after its sender had gone on. Both made a history's own name its best offer. An offer now says what it is from.

A letter has its own version, in the place where earlier ones had the recipient's index. Each side drops the other's, and the newer one says so in `status`.

## Tests

`crates/log/tests/log/histories.rs`, `wrong_directories::a_damaged_store_is_not_given_up...` of the server, and `slips::volumes_that_are_mounted_one_by_one...` on real processes.
With every history given the same name, each test of two histories failed.

The testers' scripts `operator/01`, `operator/02`, `log/2`, `log/3`, `disks/1` and `volumes/6` pass, with and without their triggers.

## Cost

- A backup from before a restore no longer replaces a replica: that one must start empty.
- While one replica differs, neither of the others can restart.
- A new log and a loss take two more syncs and a few more round trips. A letter is 19 bytes longer.
- An upgrade from 0.3.0 needs all three stopped.

Three empty directories are still a new server, which says that it knows no group until the volumes are back.
The simulation has the faults `Unmounted` and `TrialDisk`. With one name for all logs, and no watermarks, the first trips assertions of the Raft library and leaves the server down. The log's own test names a history through random power cuts and a lost disk, on 200 seeds.

## A test that depended on luck

`queues::direct_joins_near_capacity_come_back_after_a_stop_of_twelve_seconds` began to fail, since founding a log draws more random numbers. After the stop,
all three logs reported a stalled write, and turned heartbeats away. The first follower to recover campaigned at once on that silence, won, and handed the
lead back three seconds later, which with syncs of 500 ms refused a write. A replica now listens for one election timeout after it has kept out of Raft. The test is unchanged.

## A log that was set aside took an old name

**Found by** the tester of the fixes of logs, a model.

**How it showed.** After a restore or confirmed copies, and before the next checkpoint, a sector of one log could not be read. That replica then held "another history" for good.

**Cause.** With its files set aside, the log took its name from the checkpoint, which was saved under the name before.

**Fix.** It takes the name that the survey found, in the log's files or else in the store's stamp, if that has the checkpoint's root. To write a new index while setting aside was weighed.
That would have missed a crash in between, and a log whose files were removed.

**Test.** `wrong_directories::a_log_that_is_gone_refills_although_its_checkpoint_is_from_before_a_restore`, which failed without the fix. It costs nothing.

The tester's script `r-identity/2` passes both ways, and so does its control.

## Upgraded data had no name of its own

**How it showed.** Data from earlier releases, and seeds, kept the name zero until their next loss, so that backups from before the upgrade could still replace a replica.
A disk from a trial of such a backup was then let in. In a debug build a healthy replica aborted on an assertion of the Raft library in five runs of six.

**Fix.** A log leaves the name zero at its gate, before it adds anything. It does so only once the gate finds it sound: to name two copies beside one original
would shut out the two real disks. Unlike other new names, this one does not turn a copy into an original. The root stays zero, since checkpoints and the store's stamps bear it.

**Tests.** `histories::two_logs_that_go_on_from_the_same_earlier_data_never_meet`, through power cuts and a lost disk, and on real processes
`old_files::an_upgrade_in_place_needs_no_word_and_keeps_out_a_disk_from_a_trial_of_the_same_data`, which was the expected failure. The first also passed on 1,500 seeds.
The programs of 0.2.0 and 0.3.0 were upgraded in place, and 0.3.0 also with one replica empty, with one on a backup, and from one backup alone.

**Cost.** A backup from before the upgrade no longer replaces a replica, which must start empty. It still restores a whole server. The first start takes two more syncs.

## A replacement was left under the old name

**Found by** the test of naming through power cuts, when another change had moved its timing.

**Cause.** A replica agreed to an offer and lost its disk. Its replacement took the peers' history, and then they went on to the new name on the old disk's word. It had no such offer, and differed until it was emptied again.

**Fix.** An empty replica takes its peers' offers with their history, in one write. The test is unchanged, and then passed on 5,000 seeds.

## Other data at the first start

A trial has run under 0.3.0, and its disk is put in during the upgrade's own stop. I had argued that it looks like a replica that won an election just before the stop. The tester of the disks' fixes, a model,
refuted that: a leader had a vote.

**Fix.** Under the common name, the gate stays shut if one replica has entries of a later term than the ballots of two originals, or a later loss than both hold. The second sign is needed because the real server's
terms may have risen too, and every trial of one backup records a loss, except under 0.1.0, which recorded none. `status` says `DIFFERS`. A loss is no longer taken from a letter under the common name, or the trial's would hold the real groups once its disk had gone.
Beside a copy or an empty replica the signs prove nothing, since that may have been the voter.

**Tests.** `histories::a_disk_from_an_earlier_releases_trial...`, and the gate's `earlier_data_has_run_apart...`.

**Cost.** If 0.3.0 was stopped just as one replica alone had logged a second loss, that one must start empty. The two originals have every commit.

**What remains.** A trial with no loss and no later term, as of three backups each in its own place. Each log judges by itself, so one may mix while another stays shut.
This is not shown to be impossible: the replicas could compare their entries and checkpoints where those overlap, which has not been tried. Where they do not overlap, the disk is like one that was down for long.
The expected failure is `histories::a_disk_of_other_earlier_data_is_kept_out_of_the_first_start`.

A second reader, a model, [upheld](K205-status-blamed-the-only-whole-replica.md#the-verdict-of-a-second-reader-a-model) the argument that a trial which only extends every real log cannot be seen.
