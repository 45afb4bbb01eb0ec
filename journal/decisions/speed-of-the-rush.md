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

## From fragile to steady

That left the rush void on a slower machine, and the ceiling at 5,000 joins a second. The same machine ran the
same build at 7,000 a second with 0.62 ms a join, and minutes apart at 0.77, so only alternated runs and
shares of a profile say anything below.

The profiles were flat for a reason: nearly every line was a wait for memory. A roster insert needs 1.4 µs of
hashing and took 5.7. Waking one tail at a home cost over 100 µs, because nothing of its connection was in the cache.

| Change | Evidence | Kept |
|---|---|---|
| AVX-512 for batches of signatures | 17.6 to 11.6 µs each in eights, 12.6 to 8.9 in 128s | yes |
| Batches from two signatures, not four | 28.5 to 19.9 µs each | yes |
| Padding short hash inputs in place | Linking a slot fell from 1,339 ns to 1,004 to 1,100 | yes |
| A response's head waits for its first chunk; two writes in 2 ms between servers | Every call had cost a write and a wake for the head alone. With the row above, homes fell from 4.8–5.8 cores to 4.2 at 6,000 joins/s | yes |
| A home wakes each tail once a tick; a client checks the tick's signatures together | Deliveries 2.29 million a second, against 2.92 and 2.77 before and after it | yes |
| Settings' keys encoded as a list | They were 4% of the authority's profile; not timed apart | yes |
| Checkpoints after four times the state, staggered among replicas | 12% of a profile that held one, then 4 to 5% | yes |
| The lab moves a joined client's connection to its low-priority threads | Switch p99 129 to 88 ms, once each; 153 and 171 with neither this nor the next row | yes |
| Spreading a tick's readers over 35 ms | Median join 48.4 ms without and 47.6 with | no |
| The lab's tails in the idle class | Calm p99 48 to 56 ms, not 92, but tail lag 1.0 to 1.7 s, not 0.5 | no |
| Huge pages | 881 to 848 µs a join, with 60% more memory and a p99 of 728 ms, not 142 | no |
| Other allocators, once each | µs a join: glibc 892, jemalloc 846, tcmalloc 781, mimalloc 2 859, mimalloc 3 844. Within the noise | no |
| One code unit for each crate | The runs were spoiled by other load, and the build is slower | no |
| Fetching the roster paths of many joins together | See the next table | no |
| The same within one large batch of messages, and no search of the group's roster for a circle's member | `firehose.toml`, cut short: 81,000 to 149,000 a second, once each. The two searches had been 15% of all samples, on the one thread that applies | yes |

Commit `66175f1` has switches for the following. Each ran three times, in turn, at 7,000 joins a second.

| | Authority's µs a join | Join p99, ms |
|---|---|---|
| As built: signatures in batches on a 3 ms beat, two log batches in flight, roster paths fetched together | 781, 767, 791 | 152, 123, 219 |
| Roster paths not fetched together | 781, 761, 790 | 189, 164, 202 |
| Each signature alone | 1,084, 926, 852 | 4,205, 2,454, 588 |
| No beat | 913, 768, 793 | 1,647, 112, 162 |
| One log batch in flight | 771, 622, 763 | 185, 40, 185 |
| Four in flight | 810, 717, 808 | 516, 87, 262 |

Batches of signatures are worth a fifth of the capacity. Pipelining the log is worth nothing on loopback, where a
sync takes under a millisecond: one batch in flight is as good as two. Two stay, for disks and links that are slower.
Encoding shared parts once is in [one-join.md](one-join.md), pages without copies in [deep-history.md](deep-history.md),
the handoff's copy in [speed-of-a-copy.md](speed-of-a-copy.md), and what happens past capacity in [overload.md](overload.md).

**Wrong guesses.**
- That fetching roster paths together had cut a join from 770 µs to 534. The machine had sped up in that minute. Run in
  turn it saves nothing: the paths of a join are copied and freed as well as read, and fetching them is not free.
- That joins at a home queue behind the burst of a tick. They queued behind the generator's own decryption of tails.
- That the allocator was at fault, since page faults under it showed in every profile. No other did clearly better.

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

At full scale, the joiners of `stampede.toml` (cut to 13 s) followed each kind in turn, three times, with a switch
in commit `66175f1`. Members who were online stayed on full tails. Light tails were checked by the client's proofs alone.

| Joiners follow | Tail lag p99, ms | Join p99 when calm | Around the switch | Million deliveries a second |
|---|---|---|---|---|
| Every commit | 704, 765, 1,221 | 115, 138, 132 | 140, 185, 392 | 1.4, 1.3, 1.1 |
| Messages | 101, 97, 91 | 81, 79, 86 | 107, 114, 182 | 0.53, 0.54, 0.53 |
| Heads | 106, 114, 89 | 108, 82, 77 | 176, 113, 114 | 0.49, 0.49, 0.49 |

Messages with proven skips remove the n² term, and nearly all of the lag. Heads add little to that. Homes used six
cores under all three, so their cost is in wakes and not in bytes. Full tails remain the default and the basis of every
figure, because only they show a reader each join.

## Why the calm targets are still missed

With full tails, 1,250 joiners at a time each verify 2,500 joins a second. That is three million commits a second at
2 to 3 µs, on the 18 cores that they share with the homes and with new joiners. Those cores are full for the whole rush, so joins,
commits and tails all queue. The same rush with no homes and no held tails has a third of the calm p99.

## What to try next

- Applying joins is a quarter of the authority's time, and is done three times. Most of it is copying and freeing the
  roster's path for each view. A roster that changes in place, with an undo log for the few views still held, would avoid that.
- One thread applies a group's commits, which probably holds `firehose.toml` to 96,000 to 130,000 a second. Streams fold alone, so a
  batch of messages could be split by stream.
- One follow for all of a home's streams, in place of one each.
