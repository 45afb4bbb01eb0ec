# Elections, rest and the log's speed

## A timer of our own

Writes may stop for 500 ms when the leader is lost. openraft waits out a lease and then a whole
election timeout, so that budget would leave a lease too short for a busy machine. Its timer is off.
A follower grants votes after 240 ms of silence and campaigns, with a pre-vote, after 270 ms, or 310
if it is second in line. Nothing waits for a disk to count as contact. An election gets extra time in
proportion to the last vote's sync, and a timer that fired late is excused once.

In simulation (round trip up to 2 ms, syncs up to 5 ms), over 300 kills, pauses, partitions, one-way
partitions and full disks, the pause had a median of 288 ms and a maximum of 384 ms. No caller on a
follower was refused, and each took one election.

A follower's read needs one round trip, not two: it and the leader are a quorum, so the leader has
only to check that their terms agree.

## A leader that has ended

On 1,000 machines a killed leader paused writes for 739 to 1,214 ms. The log treated an ended process as a silent one, so it waited 270 ms at least,
and [longer](#waits-that-stretch) the busier it was. But the leader's host knows at once, and says so by breaking its connections.

Acting on a caller's failed request was the first idea. It leaves a follower with no callers ignorant, and that one's vote is needed. So each follower
keeps a call open to the leader. If it breaks and the next fails too, the follower drops its lease and campaigns in its turn.

| Pause in writes, ms | Before | After |
|---|---|---|
| 100 simulated kills: median; longest | 288; 340 | 22; 101 |
| Real processes on one busy machine, 1,000 commits a second, as clients see it | 278, 287 | 18, 22, 24, 25, 49, 90 and 289 |

The 289 came with more than twice as much work as cores, and was not traced. The run on 1,000 machines was not repeated for this entry.

## Waits that stretch

Those waits suit a healthy machine. On a starved one, every replica is late and none is lost, and each election
adds load. So the waits grow with the lateness of the replica's own timers, and with the round trip to its
[nearer peer](full-links.md), up to twelve times. One pause stretches nothing.

That was not enough at first: openraft uses one lease both to refuse votes and to refuse writes, so a leader took no
write once a round trip passed 240 ms. Its lease is now 3 s, and ours decides votes. That in turn let a leader that
could send but not hear go on appending, which put off its own replacement. It now takes no write while unanswered.

An independent review then found that votes could split for ever at round trips over 95 ms, in older builds too: 239
terms, and no leader after a minute. The second in line now waits a round trip longer. In simulation a failover takes
0.8 s at a round trip of 120 ms, and 6.5 s at one second.

## Rest

The guess was that heartbeats every 75 ms would be cheap. An idle replica with three logs took 2.5 to
2.9% of a core, which is over 30 cores for 1,200 of them. Slower heartbeats would miss the 500 ms.
But nobody waits on an idle log, so it now drops to one heartbeat a second, and silence counts from
the moment that a caller turns up. That costs 0.20 to 0.23%. The first write after a rest takes one
more round trip, and a resting leader that is cut off claims to lead for up to 1.3 seconds.

The first version paused for 530 ms in one seed. A leader that could send but not hear went on
resting, and its heartbeat restarted the wait of a follower that had a caller. Such a heartbeat is
now no sign of life to that follower, and renews nobody's lease.

## Speed

`taskset -c 0-5 cargo bench -p guildhall-log`: three replicas of two threads in one process, loopback
TLS, one ext4 disk (0.3 ms a sync), and a machine that does nothing. Ranges are over four runs on a
shared AMD EPYC VM with a load average of 11 to 28, the first two before the last small changes.
Commands are 300 bytes.

| Load | Result |
|---|---|
| One writer on the leader | median 1.0 to 2.3 ms |
| One writer on a follower | median 1.4 to 3.2 ms |
| One reader, leader or follower | median 0.13 to 0.27 ms |
| 1,000 writers on each replica | 272,000 to 409,000 a second, p99 20 to 30 ms |
| 8 writers of 1 MiB on a follower | 213 to 270 MB/s |
| Every thread saturated by other tasks, for 3 s | no election, nothing refused |
| The same, and the leader dies | longest write 374 to 397 ms, nothing refused |

The very first run had a median of 35 ms for one writer, and 88 ms for a read on the leader. Steps of
about 40 ms pointed at delayed acknowledgements. The listener turned off Nagle's algorithm only when
it began to serve, and a peer had connected before that. It is now turned off when the socket is made.

## A killed leader, seen from far away

`lanternfall.toml` on 90 machines still paused writes for 609 ms. Both its faults were kills, and an election takes 20 to 100 ms. But the figure is the
longest over all groups, and in a quiet group one slow write is a gap. `scenarios/extra/far-failover.toml` has such groups at 80 ms, and gave 377 to 491 ms. The
time is the home's, and the election hides inside it:

| Step | Round trips |
|---|---|
| The request goes, and the reset comes back | up to 1, and a pause of up to 20 ms |
| TCP and TLS to the next replica | 2 |
| The opening, in which the authority checks the heads that the home has seen | 1 |
| The request again | 1 |

| Option | Gain | Why, or why not |
|---|---|---|
| A warm connection to a second replica | 2 round trips, by arithmetic | Not built. It doubles a quiet home's connections, whose budget was missed already. A busy home has it anyway. |
| Requests go unchecked with the opening | 1 | A server that was restored from a backup would commit before it heard what it had lost. |
| **Requests name the opening, and wait for it at the authority** | 1 | Kept. It also serves a trunk whose first choice is dead. |

Over real packets, three seeds, both builds side by side on a busy machine: 491, 377 and 425 ms before, and 415, 260 and 368 after. The 609 itself was not reproduced.
On 90 machines `lanternfall.toml` then paused writes for **401 ms**, within its 500 (one run, `b47d1f3`, with many other changes). A handoff's pause is still shorter.
At first every waiting request rode, and a test showed a write reaching an authority without a quorum three times. Now one that was refused stays behind.

Two faults of elections came up on the way, after all three replicas had been paused on slow disks. Both followers' trial votes were waiting in the network,
each granted the other's, and the real vote split. Now only the trial of the first in line counts. And a replica that had refused a candidate for a shorter log
still left it four syncs' time to win. It no longer waits.
