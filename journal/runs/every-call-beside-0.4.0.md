# Every call, beside 0.4.0

`guildhall-lab calls` on `extra/calls-small.toml` (six cores) and `extra/calls-large.toml` (eight; 60,000 members and 500,000 commits), with the new seed 901. `065a8f4b` and `aa2afcf0` ran in turn, three times, each with its own lab.
The machine was an EPYC with no AVX-512, whose other cores ran another scenario. Neither build had link-time optimization. A cell has each run's median, in ms. `calls-huge.toml` was not run.

| | Small: 0.4.0 | Now | Large: 0.4.0 | Now |
|---|---|---|---|---|
| Library: join, direct | 9.7, 8.9, 8.3 | 10.2, 9.8, 9.7 | 8.6, 7.7, 7.9 | 9.7, 10.0, 10.1 |
| Through a home | 11.2, 10.6, 10.2 | 12.2, 12.1, 12.1 | 9.7, 8.6, 8.7 | 10.8, 10.1, 10.6 |
| Send | 6.5, 6.2, 5.9 | 6.2, 6.8, 6.5 | 6.1, 5.4, 5.2 | 6.1, 6.6, 6.3 |
| Send, connected | 3.5, 3.2, 3.2 | 3.4, 3.7, 3.8 | 3.0, 2.7, 2.8 | 3.6, 3.4, 3.3 |
| Resume | 11.4, 10.0, 10.9 | 11.5, 12.4, 11.3 | 10.1, 9.4, 9.4 | 11.2, 10.1, 10.3 |
| Roster | 7.8, 7.5, 6.6 | 6.3, 7.0, 8.0 | 64, 63, 63 | 72, 71, 73 |
| History, on one core | 6.9, 6.5, 7.0 | 7.2, 6.6, 6.3 | 3,754, 3,607, 3,858 | 4,015, 3,797, 3,784 |
| Export | 8.1, 8.2, 8.7 | 7.9, 8.5, 9.0 | 895, 749, 816 | 924, 820, 767 |
| Audit | 8.7, 8.3, 8.4 | 9.1, 9.8, 9.1 | 949, 831, 893 | 1,020, 987, 1,069 |
| Handoff | 379, 376, 372 | 407, 375, 380 | 2,898, 2,746, 2,971 | 2,931, 3,181, 3,257 |
| Command line: `join --json` | 36, 27, 30 | 34, 37, 36 | 27, 29, 29 | 30, 36, 38 |
| `join` | 32, 30, 32 | 34, 37, 39 | 60, 59, 70 | 34, 34, 41 |
| `send` | 14.9, 14.1, 14.1 | 15.7, 17.4, 17.4 | 16.8, 16.0, 16.5 | 16.4, 17.7, 17.8 |
| `tail --resume` | 24, 23, 27 | 25, 25, 28 | 26, 25, 29 | 27, 24, 26 |
| `roster` | 18.7, 17.0, 17.9 | 18.0, 18.0, 18.4 | 281, 139, 179 | 187, 151, 163 |
| `history` | 22, 19.6, 21 | 20, 19.2, 20 | 933, 861, 893 | 958, 848, 870 |
| `audit` | 21, 18.0, 22 | 19.2, 21, 19.8 | 1,000, 941, 968 | 1,236, 1,105, 1,237 |
| `handoff` | 374, 373, 360 | 397, 380, 397 | 2,676, 2,781, 2,825 | 3,032, 2,964, 3,148 |
| TypeScript: join | 101, 81, 99 | 98, 100, 89 | 99, 94, 89 | 107, 107, 114 |
| Send | 73, 80, 57 | 69, 84, 72 | 69, 57, 62 | 70, 72, 106 |
| Resume | 153, 101, 126 | 140, 133, 109 | 146, 101, 124 | 135, 126, 137 |
| History, of 5,000 at most | 164, 124, 121 | 141, 124, 164 | 1,137, 1,087, 1,118 | 754, 754, 771 |
| **Roster** | 60, 65, 74 | 81, 72, 72 | 1,487, 1,256, 1,388 | 1,890, 1,981, 2,202 |

## The worst gap

A large roster in TypeScript took 45% longer than in 0.4.0, and 28 times as long as in Rust. A row is now hashed with its name covered, so it is taken apart and put together twice more. In the profile, spreading those objects took 450 of 2,130 ms, and SHA-256 only 140.

Rows now name their fields, hexadecimal is read with integers, and a short ASCII string needs no buffer of its own. Side by side on a busy machine, the process's time fell from 3.66, 2.94 and 2.91 s to **2.15, 2.88 and 2.08**. The three changes were not timed apart.

What is left is flat: collecting garbage, hashing, hexadecimal, and paths as big integers. Its pages of 1,000 rows also still come one after another, which is 61 round trips.

## Not mended

- A lone join takes 1 to 2 ms longer. On a busy machine most of the difference was in the wait for the snapshot, and 0.2 to 0.7 ms in checking it. It was not traced further.
- `guildhall join` takes three times as long as the library. A new profile's first join syncs 20 times, and saves the group four times.

## A returning reader

After 100,000 joins and 100 messages, a reader of messages is back in **254 ms in TypeScript**, in a new process, and 20 ms in Rust. The target is 1 s, and 0.4.0 took 39.
That is `calls --only return`, once, at a load average of 100.
