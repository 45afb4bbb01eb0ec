# A raid, a stolen phone and a takedown, from the manual

**Question.** Can a moderator, an owner and an operator do these from the manual alone, at the defaults, while honest joins keep their budget? A model that wrote none of it tried.

**They can, and the raid failed no honest join. But it made the median join 3 to 100 times slower, so that they keep their budget was not shown.**

An authority of three replicas and two homes of one ran on loopback. Every raider and joiner had a home. 5,000 raiders came at once by a leaked link, each with a tail of heads. They made a circle, joined up to 20 others, and posted 4 kB messages for a minute.
Honest joins came at 50 a second, each on a new connection, and one in 500 stayed on a full tail. The 32 cores also ran the crowd and much other work, so the times are only rough.

| | Load | Median of each 10 s | p99 of each 10 s | Stored |
|---|---|---|---|---|
| No raid | 156 to 122 | 16 to 18 ms | 28 to 362 ms | |
| Raid, by hand | 110 to 140 | 41 to 105 ms | 130 to 429 ms | 139 MiB, 5,000 circles, 106 MiB of memory |
| Its clearing, first 20 s | About 140 | 26 to 27 ms | 66 to 92 ms | 57 MiB, 40 s after it |
| Raid, by `scripts/measure-raid` | 150 to 186 | 184 to 1,694 ms | 582 to **6,890 ms** | 41 MiB, 5,000 circles |
| The minute of its clearing | The same | 25 to 108 ms | 50 to 662 ms | |
| No raid, by the script, later | 70 to 44 | 9 to 11 ms | 12 to 99 ms | |
| Raid, just before that | 7, and 82 after 40 s | 71 to 121 ms | 193 to 446 ms | 286 MiB, 5,000 circles, 108 MiB of memory |
| The minute of its clearing | 70 | 9 to 13 ms | 15 to 69 ms | |

The second raid was not profiled. One guess: at a home users take turns, so once the authority is short of processor time a join waits behind one request of every raider. That needs a quiet machine to tell.

| Step | By hand | By the script |
|---|---|---|
| Lock the group down | 0.1 s | |
| `clear-raid --dry-run` | 10.8 s | |
| `clear-raid`: 5,000 bans | 13.3 s, and 32,088 texts purged | 24.7 s for 7,400, and 14.5 s for 69,487 |
| `key replace` | 0.1 s, and the thief's tail ended 0.13 s after it began | 0.5 s |
| Block a second group | Its member's tail ended within 0.1 s, with the reason | |

A member's full tail had no gap in its 41,351 commits. The thief could post and give a role, but not hand the group off.

**Where the manual misled.** Replacing the owner's key ended the published link, and all 1,816 later joins of the first run failed. The manual had said so in two words, and now says it plainly. It also left out that `key replace` asks for the phrase,
and its recipe for a raid left slow mode on and circles shut. The bugs are [K512](../bugs/K512-commands-that-misreported-beside-blocks-and-quotas.md).

**Also tried, once each.**

| What | Result |
|---|---|
| A write that meets a block or a quota, directly and through a home | The true reason, with the wait or the limit, within 0.1 s |
| A newcomer among 7,000 members | Stopped by a message of 5,000 bytes, and after 15 of 3,900. By calculation 200 short ones pass at once, and then one in 17 s. So a person hardly meets it, and a busy bot does. |
| A home grew to three, took a new certificate and new allow lists, and was handed a group | All 133 writes and 124 registrations meanwhile succeeded. The token had counted 124, and a block and a vault were kept. |
| Keys were replaced while a group was deleted, and it was then rescued at its standby | Both thieves were refused at their first try |
| `delete --anyway` during a copy | The target still had its partial copy a minute later, when its operator deleted that |
