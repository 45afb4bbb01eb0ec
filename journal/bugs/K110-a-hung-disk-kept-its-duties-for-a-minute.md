# K110: after a stall of all three, a disk that stayed hung kept its duties for a minute

**Found by** the second tester of the core, a model, with their script 7. It was the stated cost of [an earlier mend](K46-a-dead-history-disk-keeps-the-lead.md).

**Cause.** A replica called itself fit to nobody for a minute after a hang, so that a read which is slow at all three is not passed round for ever.

**Fix.** The asker says how long its call has waited. Within that minute a fellow is fit for one whose call has taken over twice as long as its own longest. Equally slow disks still keep
their work, and each pass needs twice the wait, so passing ends. Trusting a quick answer from the fellow's disk was not tried, since its cache would give one.

**Cost.** A disk that stays hung keeps its duties for about as long again as the shared stall, and at most the minute.

**Test.** `a_disk_that_stays_hung_after_a_stall_of_all_three_yields` in `server/sick_disks.rs`, seen to fail. In the script, after a stall of 5 s, one round of exports took 7 s, and the
lead had moved by the next. It had stayed for 56 s. The script passes, with and without its control.
