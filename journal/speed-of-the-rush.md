# Getting the rush to run

**Problem.** At the baseline, `stampede.toml` was void on a quiet 32-core machine in three runs of
three: about 600 joins a second finished, of 2,500 offered. The same rush with no homes and no held
tails already met the headline (82 ms), so the trouble was in tails and in the path through homes.

**A caution about every number here.** The machines were virtual, on hosts whose load changed their
speed by up to two times, and one was also building. The runs were not alternated, so the table shows
the order in which things were tried, not what each was worth. In particular the last step coincided
with the machine becoming quiet.

| Change | Why | `stampede.toml` after it |
|---|---|---|
| Baseline | | void; 380 to 613 joins/s |
| No huge pages in the allocator | Zeroing pages was 17% of the clients' profile and 9% of the authority's, and left both profiles | |
| Busy streams publish on a shared 50 ms tick, not every 20 ms each | A frame costs its reader a signature (27 µs) and both ends a wake and a write | |
| Shared author checks kept in runs | One lookup a frame, not one a commit | void; 449 to 924 joins/s |
| The lab reads tails at low priority, and gives servers that share cores fewer threads | A real member's join does not queue behind another's tail | |
| Two log batches in flight, not four | Larger batches | void; 1,036 to 1,375 joins/s |
| A stream stays on the tick for a second; a reader waits 2 ms for the rest of a tick | One write a tick for each reader | void; 1,143 joins/s, on a busy machine |
| Signature batches on a 3 ms beat under load; no decoding of messages for openings; no roster lookup for each relayed frame | See below | 121, 52 and 81 ms around the switch |

That it was partly the machine showed afterwards. On a second one, the final code was void in five runs of
five, at 1,550 to 1,900 joins/s in the three that alternated with the baseline's 580 to 640. A rush that is
a little past capacity does not run a little late: tails that open late have more to catch up on, and
requests that wait are hedged.

The last step was also run against the one before it, once each, at half the rush. The authority's CPU
fell by 7%, the p99 around the switch from 135 to 108 ms, and the pause from 73 to 45 ms.

**Wrong guesses.**
- That hashing for three million deliveries a second would be the limit. SHA-256 was 4 to 10% of the
  clients' time. The number of frames mattered more than the number of commits.
- That only the clients were short of CPU. The authority's six cores were full too, at 1,100 joins/s,
  where it had carried 2,500 without homes. Its call graph at 1,200 joins/s: socket writes 14%, applying
  11%, parking and waking threads 8%, signatures 7%, snapshots 9%, tail batches 6%, the log's files 6%.
  Half of that is paid for each batch, and the batches held one or two requests. So the cost of a join
  falls as load rises: 1.9 ms at 2,000 a second, 0.95 ms at 5,000.
- A 64 ms tick. It broke a test that a reader hears of a message within 60 ms, so the tick stayed at 50.
- Sharing the check of a tail's signed head between the lab's clients. It would spare the generator a
  fifth of its work, but real clients cannot share it. It was taken out.

## Who builds a join's first screen

Both were built; commit `10f3af4` holds the two, with `GUILDHALL_SCREENS_AT_HOME` choosing. The home kept
each stream's last screen, and the authority left out what the home held. At 2,000 joins/s, alternately:

| | Authority's CPU for each join | Join p99 |
|---|---|---|
| The authority sends it | 1,928, 2,024, 1,706 µs | 27, 35, 39 ms |
| The home fills it in | 1,989, 1,901, 1,753 µs | 55, 24, 23 ms |

No difference shows. In a rush the newest 50 slots of the group-wide stream are replaced every 25 ms,
so a home seldom holds them, and sending bytes was never the large cost. The authority builds screens,
which is the simpler. Homes still fill in pages, which are old and large. This was not measured across
a slow link, where the bytes could matter.

## n joins, n² deliveries

All three kinds of tail are in the product, because the reader chooses. For one reader, through 500 joins
and 7 messages at the rush's rates (`light_tails_cost_a_fraction_of_a_full_one_in_a_rush`):

| Tail | Bytes |
|---|---|
| Every commit | 135,605 |
| Messages, with proven skips | 7,707 |
| Heads | 4,334 |

The scenarios use full tails. Light ones have not been run at full scale.

## What to try next

- Past capacity, retries of refused joins take over. A home should hold its own users back when the
  authority says that it is busy, and the time to retry should grow with the number who wait.
- A handoff's target refolds on one thread, at about 250,000 commits/s, and the source reads at low
  priority. On slower machines the copy then outlasts the rush. Hashing the copy before it enters the
  ordered step would move most of that work off the one thread.
- One follow for all of a home's streams, in place of one each.
