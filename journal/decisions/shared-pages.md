# Pages that a crowd shares

**Problem.** `scenarios/extra/blackout-long.toml` pauses the authority for 60 s. On 90 machines, 2,050 returning members then missed their deadline, while
the authority's replicas sent up to 325 MB/s. About 3,000 members wait through the pause, and each lacks some 5 MB of the same stream.

## Which limit it was

The clients' machines used at most 1.4 of their 4 cores, on average over the run. The homes' averaged up to 68%, with peaks of 90%. The authority's two cores a replica were full:
live threads had 0.9 of a core, and history 0.37. Four things then added up.

1. A home drops what it keeps after 40 s without a word from the authority, as erasure requires. So every cache was empty.
2. Reads did not know of each other, and each named what the home held before it waited for its turn. So all of them missed.
3. A hit saved the link and not the cores. The authority read, copied and hashed the whole page, and then left it out.
4. Pages that were late or refused sent their users direct, where nothing is shared. At one replica users' connections rose from 500 to 1,620, and their
   bytes from 24 to 161 MB/s, while the homes' fell from 70 to 23.

The first guess was the second alone. With only that mended, 1,827 deadlines were still missed. The fourth is [the client's](client-routing.md).

## Sharing

| Option | Verdict |
|---|---|
| Keep blocks through an outage | No. A home cannot know that they are not purged. |
| Wait for overlapping reads, and then ask | Not built. It adds a round trip, and an outsider's refusal would wait for an insider's read of a hidden circle. |
| The home answers by itself | Not built. Each page is signed for its reader, which is what stops a home from showing purged text. |
| **Name what others are bringing as held, and wait after the answer** | Chosen. A read that is left short waits while others bring blocks, and asks once more. |

`a_gap_crosses_about_once_for_thirty_members_who_come_back_together`, on simulated time, over 80 ms and 100 Mbit/s:

| Bytes of pages over the gap's; seconds | 6,000 short messages | 3,000 of 1 kB, whose pages stop short |
|---|---|---|
| No read counts on another | 24; 2.4 | 19; 4.7 |
| Sharing, with the client's earlier serial pages | 1.5; 0.37 | 5.1; 1.9 |
| Also pages that end with a block, counting on blocks at a page's edges, and the client's aligned pages | **1.3; 0.29** | **1.1; 0.70** |

A home keeps only whole blocks, so every page that stopped within one sent that part again to each reader.

## Hits that cost the authority nothing

| Option | Verdict |
|---|---|
| The home says up to which commit its blocks are free of purges | No. A home that lied would get a signature on purged text. |
| **The authority remembers each clean block's size and digest, until the stream's next purge** | Chosen. The page is built with blanks for those, and the answer's digest is over the gaps' digests. |

Twelve readers at one home paged through a stream that it held, 2,048 slots or 0.6 MB at a time. Both builds ran at once on a busy machine, one run each.
The history threads of the authority took 2.5 ms a page before, and 1.2 after. What is left is switching threads and signatures, and does not grow with the page.
The home still takes 2.9 ms, of which hashing is 17% and copying 8%.

## The queue

Homes and direct users shared 1,024 places for pages, and 133 homes may each send 128. A refused page comes again, which costs a starved replica more than keeping it.
Homes now have 16,384 places of their own. The refusals were not counted in the failed run, whose requests at the authority were 2.07 for each that a user made.

## On 90 machines

`blackout-long.toml`, one run each. Other changes landed between them.

| Build | Missed deadlines | Reconnect p99, s | Tail lag p99, s | Requests for each of a user's | Connections | Peak MB/s at a replica |
|---|---|---|---|---|---|---|
| `1b5f8c6` | 2,050 | 44.5 | 30.7 | 1.63 | 3,008 | 325 |
| `b47d1f3`: sharing, and the client's parallel pages | 1,827 | 48.2 | 36 | 2.07 | 2,606 | 247 |
| `210ffc6`: blanks, the homes' queue, and a client that stays with its home | **0** | 26.9 | 9.4 | 1.24 | 1,773 | 179 |

**The budget of 3 s for a reconnect is still missed by far.** Half of those who waited through the pause were back 12 to 14 s after it at small and middling homes, and the last after 22 s at
the largest. The authority first takes 180,000 commits and 7,000 joins, which keeps joins slow for 15 s, and history gives way to them by design. No profile was taken of this run.

## On one machine

`blackout-small.toml` held every gate in one run on 32 cores with a load of 44 to 77. An earlier run, at a load of about 100, was void.

| | Budget | Measured |
|---|---|---|
| Reconnect p99, ms | 3,000 | 2,185 |
| Connections | 400 | 340 |
| Tail lag p99; calm join p99, ms | 200; 380 | 94; 368 |
| Join p99 around the switch, ms | 400 | **443** |
| Commit p99, ms | 150 | **264** |
| Back within the calm budgets, s | 5 | **16** |

Those three misses were not profiled. Recovery is judged by the calm budgets, so it cannot be met while commits miss theirs.

Two later runs, of `ab2a607` with seeds 9305 and 9309, were void with no violation, at loads that rose past 150. Through most of the second, compilers and tests took 8 to 20 of the cores.
The first was not watched. In both, commits were seconds late long after the pause, and the machine was too full to say whether that is the servers' doing. On a quiet one, `9cde85f` held every gate with seed 64.

`narrow-pause.toml`, at 3,000 packets a second, held every gate the first time that it ran.

## Left

- Pages give way on a core, and not on a link. A window that follows the path's delay, as in RFC 9840, was considered. Behind an authority's full link it would
  starve the very members whose deadlines were missed, so it was not built.
- A read does not count on batches that are on their way, so the end of a gap may cross twice while a trunk is behind.
- Users whose home is the authority itself, and those who go direct, are each sent their own pages.
