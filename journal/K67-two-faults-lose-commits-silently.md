# K67: Two faults together lost data with no sign

**Partly fixed.** Found by a model that read the journal and the manual.

## A lost disk beside a snapshot

**How it showed.** A commit was on two replicas while the third was down. One came back empty, and the other on an older snapshot of its disk. The
server held nothing, said that all was well, and served the history without that commit.

**Cause.** Two replicas had data of their own, and nothing recorded how far either had come.

**Fix.** Every letter bears a watermark for each replica (`crates/log/src/watermarks.rs`): a generation, and how many committed entries its disk has. Each replica stores them with
its entries, at no further sync. One whose disk has less than is known of it counts as a copy. Beside a lost disk or another copy the server then stays shut, and `status` says why.

| Option | Why not |
|---|---|
| A replica's last position | It falls when an uncommitted end is cut. |
| The gate compares its peers' answers | They are of different moments, so a busy peer would seem to have gone back. Each replica judges only itself, and the gate asks again if one may not have heard. |
| A count of starts | It misses every snapshot since the last start. |
| Wait for the operator whenever a disk is lost and the others have restarted | It would close the rest. But a power cut that damages one log would then shut the server, which is to survive the loss of any one replica. |

My first version synced the new generation before it announced it. A replacement on a full disk then needed both peers again later, which an existing test caught.

**Tests.** `crates/log/tests/log/rollbacks.rs`, seen to fail with the watermarks ignored. The simulation's fault `OldVolume` then loses a commit too.

**Cost.** 36 bytes in each letter, and up to 50 in each write of a log. A replica that starts on anything but its latest files makes one more round trip, and each peer writes its index.
Two snapshots beside a current third now need the operator's word, as two copies do.

**What remains.** A snapshot from when the third replica went down, or later. In the other world all three lost power at that moment, and one disk died. The three disks are the same in both,
and in the second the server must go on. The third stores news about two entries late, so the same holds for a snapshot that much older. The expected failures are in
`crates/server/tests/known/double_faults.rs` and `snapshots.rs`.

## Two clocks that start days ahead

**How it showed.** All replicas restarted, two with clocks 6 days ahead. A retention of 3 days purged a message that was seconds old, although the third clock was right.

**Cause.** After a stop of all three, a leap of up to 7 days was believed on the word of two clocks. A log that stopped in its first second had saved no time, and believed any.

**Fix.** After such a stop, time goes no further than the earliest clock that could be right, and `status` says `TIME NOT CONFIRMED`. A clock that is over 10 minutes before the saved time
cannot be right, so one that was reset to 1970 costs nothing. A log with no saved time goes by its entries'.

**Tests.** `leaps::two_clocks_that_start_days_ahead_of_the_third_purge_nothing`, which was the expected failure, and two in `crates/log/tests/log/time.rs`.

I first had a new log save its time before its first entry. That moved the timing of every start, and four unrelated tests of the server then failed, one each in `lost_links`, `outages`, `retiring` and `shared_pages`.
In the last, a gap of 3.4 MB cost 22 MB. They were not traced, and pass without that write, so they rest on timing.

**Cost.** After an outage, one clock that has stood still leaves the time unconfirmed until it is set or the operator confirms. The server serves meanwhile, and purges late.

**What remains.** Three clocks that start up to 7 days ahead read just as three right ones do after an outage of that length. The expected failure is in `double_faults.rs`.

## A replica whose state is wrong

It signs until the next comparison, about 12 s. The expected failure is `a_replica_that_differs_shows_nobody_its_own_history`, in `crates/server/tests/server/divergence.rs`.
No fix is built. A replica cannot tell alone, so each answer would have to wait until a peer had applied the same entry and agreed. That adds a round trip to every write, and with one replica down
a single wrong one would stop the group. To compare only at a start would leave the same window for memory that fails later.
