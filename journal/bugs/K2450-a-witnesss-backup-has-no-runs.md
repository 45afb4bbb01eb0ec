# K2450: a witness's backup has no runs

**Fixed.** Found by a tester of the operator's tools, a model. A witness was restored from a backup that was up to date. A server that named it then started on older disks with no hold, and gave one position two receipts.

**Cause.** A backup left out all of `View::ticks`, since a restored server needs none of its own. The runs that it keeps for others lie there too.

**Fix.** A backup has those runs. The test is `a_witness_that_is_restored_from_its_backup_still_shows_older_disks`.

**Cost.** Each round of a backup sends them whole: at most 3 ticks for each of 4,096 servers. That was not timed.

**What stays.** A witness's backup has only the runs from before it. A server that runs gives it a new one within 10 s.
