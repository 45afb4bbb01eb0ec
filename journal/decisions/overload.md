# More joins than a server can take

**Problem.** Offered 10,000 joins a second, three replicas that could carry 5,000 finished 1,437, at 58
requests for each join, and most joiners missed their deadline. Three things fed on each other.

1. Everyone who was refused came back after the same 500 ms. With 30,000 waiting, that is 60,000 retries a
   second, and each costs the home and the client about a quarter of a join.
2. Those who were admitted queued behind 2,048 others, for longer than a client waits before it asks a
   second replica. So admitted joins were done twice.
3. On one machine the generator starved too, and its clients took their own slowness for the servers' silence.

## Options

| Option | Verdict |
|---|---|
| The home queues its users | Not built. A client hedges on silence, so it needs a new frame that says "wait". |
| A wait that grows with the backlog, and no memory of who waited | Not built. Those who return compete with newcomers, and win less than half the time. On paper, 3% fail six times running, which is the deadline. |
| A line: each refused joiner gets a time, and goes first once it has come | Built. It needs no new message, and a join past capacity costs about two attempts. |

The limit fell from 2,048 to 512, so that an admitted join is answered before its client hedges. A limit
worked out from the measured rate was rejected: an election or a handoff's pause would shrink it just when
requests should be held and not refused. Newcomers may always use half of the limit, so a line that was spaced
too widely never leaves the replica idle.

## What went wrong on the way

| Step | Result, offered 10,000 a second for 10 s |
|---|---|
| The line, with a home choosing the replica by the user's key | 8,038 a second, every gate held |
| The same, after other savings | 8,594 a second, but a median of 57 ms and a p99 of 7 s |
| The home picks the replica with the fewest calls, and remembers where it was refused | 9,813 a second, p99 555 ms |

Each is one run, on a machine whose speed varied. The long tail in the second was one line: the leader has
more to do, and got a third of the joins all the same.

The first line told someone who was refused at their own time to come back in 100 ms. In a test whose disk
is slower than the first guess of the rate, that made 352,238 refusals for 20,480 joiners. Spacing those out
as well made 32,667.

None of that helped on a slower machine: 3,330 to 3,920 joins a second in three runs, and over 120,000 missed deadlines,
as before. The authority spent 2.1 to 2.5 ms a join where it needs 0.8, which is three copies of each. The generator was
the cause. It now starts at most 256 joins in each round of its own scheduler, and none while it is short of sockets;
the wait counts in the join's time and voids the run as before. A link's first delay also counts in full towards its
patience, since a joiner makes only two calls. With both, that machine finished 6,964 to 7,768 a second and held every gate.

A place in line is given before the request's signature is checked, since that check is what
is being rationed, and a fresh key passes it. So only the first 2 s of a line are open to anyone. Beyond that a joiner shows
a live invite, which is one lookup, and a member a signature. Asking that of every member would slow the resumes after a handoff.

## Homes that are short of processor time

The line protects only the authority. A run beside several compilers showed 7 attempts a join at 400 joins a second,
and missed 39 deadlines. Then a [rehearsal](many-machines.md#a-rehearsal-on-too-few-cores) stayed down after its load had gone.

To find out why, 292 replicas of 100 homes, which needed 9 to 11 cores, were squeezed onto three or four at 10 s.
The load ended at 30 s. Two guesses were wrong. It was no regression: `d1ea1d5` and `e99eaf7` used the same processor
time. Nor was it the homes' questions about cards, which were 180 of some 11,000 requests a second.

| One change, on three cores | Outcome, in one run each |
|---|---|
| None | Not recovered, with 70,000 connections and up to 86 new leaders a second |
| Twelve times the patience before a second replica is asked | Recovered at about 55 s, with 25 violations |
| Twelve times the log's waits; eight times the pause before a retry; ten times the wait before a connection counts as dead | None had recovered by 70 s |
| Three of those together | Every gate held |

Fixed waits that long would spoil failover, so each now follows a measurement. Links share what they learn of delays,
since a home calls most servers too seldom to learn it from each. The log [stretches its waits](log-timing.md#waits-that-stretch).
Two plain faults turned up as well. Writers went on sending batches that every caller had given up, 2,100 a second after
the load had ended, and idle connections woke to be checked.

| Cores | Before | After |
|---|---|---|
| 4 | 11 and 238 missed deadlines, 51,000 to 55,000 connections | None in two runs, about 36,000 |
| 3 | Not recovered 70 s after the load | `2d5ad10` recovered in 25 to 35 s, with 6 and 84 missed |

At first the shared delay could not tell one slow server from a slow home. After slow writes to one, getting past
another's silent replica took 2.5 s instead of 0.36. Now a link that has just had a quick answer ignores it, and a home
applies it to other servers only while two have been slow. The squeeze was not repeated after those two changes.
