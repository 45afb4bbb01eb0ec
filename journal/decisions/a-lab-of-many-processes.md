# A lab of many processes, and light tails

## The problem

`guildhall-lab run` held every client and relayed every delayed link in one process. With 20,000 open files that ended near 12,000 tails or 80 servers,
and one such run was not even called void, because only clients' sockets were counted and the relays had taken the rest. The target is 250,000 readers,
nearly all with light tails, which the lab could not open. And the judge walked every position that a tail had skipped: 250,000 tails over 100,000 joins are 25 billion steps.

## Processes

| Option | Outcome |
|---|---|
| Raise the limit on files | It is a hard limit on the machines that we have. |
| Run `share` on loopback hosts, as `packets` does | Not built. That layout gives replicas machines of their own, adds no delay, picks a fault's victim a second ahead, and refuses partitions. One-machine scenarios would have changed. |
| Worker processes that a parent commands over pipes | Not built. It is a second way to divide work, keep step and merge records. |
| Separate processes for relays | Not built. A link's `mbit_s` is one bucket for relays and clients, so one process that does both has to exist anyway. Relays have threads of their own, which also give their processor time. |
| **Every process is one of the fleet's players** | Chosen. `run`'s own path is deleted, and a run in one process is a fleet of one. |

Four things differ from a real fleet, each because one machine can do better:

- The first process has all servers and acts for all owners. So faults need no notice, and a block can wait for any other.
- All read the kernel's monotonic clock from its zero. The gates allow no skew, as before.
- Records are merged as they are. The compact file rounds times to 64 µs and keeps a byte of a saved entry's hash.
- Partitions travel as news. News used to wait for the next round of 250 ms, and is now passed on at once, on real machines too.

The number of processes is an estimate from the plan. If it is too low the run is void, and `--processes` overrides it.
What went wrong on the way: dividing users by their number would have put all timed readers, who are the multiples of eight, in one process.

## Judging light tails

| Option for what a tail skipped | Cost | Outcome |
|---|---|---|
| A range for each frame, and a walk over its positions | Grows with the joins | As it was |
| A count and a checksum of the messages delivered | Constant | Not built. It cannot name the slot that was dropped, and the rule on withheld slots needs to know what was delivered. |
| **Ranges that merge, and for each slot the next message or purge** | Grows with the messages delivered | Chosen |

A made-up record of `full-house.toml`'s group-wide stream had a million members, 100,000 joins, 600 messages, a purge, and 250,000 tails in that scenario's shares, all open throughout.
The tails took 730 MB. The report took 18.3 s with them and 11.7 s without, and the process peaked at 1.6 GB. That is one run of a test build on a busy machine, with no snapshots and no circles.

Writing the tests found a hole that full tails had too. A tail that lasted to the end was excused if its reader had ever been removed, so one that never heard of the removal passed.
Such a tail now owes the removal. Skipping it is a violation too, unless the reader came back with a floor below it, since a catch-up may then treat it as anybody's.

A light first screen should be the newest so many messages, but the library counts commits. The lab could page back until it has enough, as an application must today.
That would be about 10,000 commits for each joiner in the rush, and the run would measure nothing else. So it counts `short_screens`, and the judge already accepts a screen with skips.
Once the library has such screens, a short one should fail gate 6.

## The 5,700 files

`long-tail-small.toml` began with about 13,700 open files in 0.4.0, and 8,000 in 0.3.0. The first guess was the authorities' questions to their witnesses after a start. Those close their connections.

It was the homes' greetings. Ten seconds after its start, a home opened a trunk to every authority that it knew of, whether or not anyone was online. The trunk closes after 30 s, but its connection is kept for ten minutes.
Ten idle servers of 0.4.0, with 100 groups and no client, showed it:

| Since the start | Relayed connections between servers | The lab's files |
|---|---|---|
| 1 to 9 s | 0 | 303 |
| 15 to 45 s | 90, one for each home and other authority | 523 |

In the plan of `long-tail-small.toml`, 3,834 pairs of a home and an authority share a group. Its online members and commits need 860 of them by 2 s, and 1,076 by 5 s.
The rest, at two files each in a relay, are 5,500 to 5,900. At 400 servers that could be 160,000 connections that nobody uses.

## Long haul, after the handoff

In `long-haul.toml` (packets, 0.1% loss), over a tenth of the joins at the new authority's home took 250 ms after the handoff, where the rest took 10.
A link made before the handoff names the former authority, which was no witness, so the joiner had to ask it for its vouch.
A two-line probe on c340e2c6 made former authorities witnesses. These are three runs of each, on 32 quiet cores, in milliseconds:

| | Before | With the probe |
|---|---|---|
| p90 at that home, 30 to 50 s in | 254, 253, 251 | 13, 13, 13 |
| `join_p99_calm_ms` | 227, 198, 200 | 157, 165, 159 |
| `join_p99_switch_ms` | 278, 254, 263 | 278, 229, 170 |

The switch's ranges overlap. c53b3765 is the real change, and has not been measured itself. An earlier run at 2f16cb8 gave 141 when calm and 176 at the switch.
