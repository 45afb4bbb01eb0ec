# What grows with a product of two limits

Each limit bounds one thing, and several costs are a product of two. A model listed them by reading, and tried those below with the lab: one home, and one authority of three replicas, each under `ulimit -d` of 1 GiB.

Each is one run of a debug build with optimisation, with all servers and clients on four cores of a busy machine. So the times are rough. Memory is the peak of the process's data in MiB, which is about 110 when idle, and the largest replica's unless the home is named. The stop at 87% came after these runs.

| Product | Usual | Ten times | Bounded by |
|---|---|---|---|
| Tails × streams: 50 joins a second, each following 100 or 1,000 channels | Home 309 for 1,929 tails, 17 s of processor in 40 s | Home 437 resident for 370 tails, and the rest refused. 0.7.0 died. | [`tail_bytes`](../bugs/K2600-readers-of-all-channels-kill-a-home.md) |
| Streams × unfinished blocks: 90 or 900 messages of 30 kB a second, in 300 channels | 235, and 4 to 8 s in 30 s | 622, and up to 61 s in 90 s, with 560 commits a second taken. 0.7.0 died. | [`unsaved_bytes`, pieces](../bugs/K2601-long-messages-in-many-streams-kill-replicas.md) |
| Feeds × recent batches: the same, with five full readers of all | 340, and 9 s in 30 s | 868, and 20 s in 30 s. Two died before. | [One limit for all feeds](../bugs/K2606-many-busy-feeds-kill-a-replica.md) |
| Streams × versions: 2,000 messages of 1 kB a second, in 2,000 or 20,000 circles | 494, and 14 s in 30 s | 881, with 150 commits a second taken. 1,006 and rising before. | [A shortage](../bugs/K2607-busy-circles-take-more-than-they-count-for.md) |
| Joiners × circles: 20 joins a second, each of 200 circles | Not run | 860, and 26 s in 60 s, with refusals | A shortage |
| Members × handoffs to a standby: MiB that a replica writes in 22 s | 2, for 1,000 members | 1, for 500,000 and for a million | [Nothing is rewritten](../bugs/K2602-a-new-tenure-rewrites-the-roster.md) |
| Channels × removals: bytes kept for each | 4 | Not run | [The past is dropped](../bugs/K2603-each-leave-keeps-memory-for-good.md) |

The runs of unfinished blocks at ten times had pieces and `unsaved_bytes`, but neither of the two later fixes.

## What a checkpoint writes

These are all bytes that a replica with no trunk wrote, over those of the messages, taken as 31 kB each. The log accounts for one.

| 300 channels | All writes | Without the log |
|---|---|---|
| 0.7.0, by the tester, at 300 a second | About 7 | |
| 90 a second for 30 s | 2.4 | 1.4 |
| 900 offered a second, for 90 s | 4.2 | 3.2 |

The aim was two. In the long run a text is written as a piece and again in its block, and the store also moves live pieces out of files that are mostly dead. How much that last takes was not measured apart. [Keeping the pieces](../decisions/blocks-in-pieces.md) would end both.

## Listed, and not tried

| Product | By reading |
|---|---|
| Connections × the tables of a burst | Only a shortage sees it ([K14](../bugs/K14-a-stranger-filled-the-memory.md)) |
| Homes × streams that each follows | An authority keeps a cursor for each pair. No limit counts them, and a shortage refuses no trunk. |
| Channels × settings, in one snapshot | Up to 10 MB, counted once it is made |
| Pieces × files, for one purge | Up to 64 files of 16 MiB are rewritten |
| Removals × a first copy or a refill | 356 bytes each, until it is whole |
| Circles × a handoff's pause | One seal each ([K57](../bugs/K57-one-member-uses-up-the-disk.md)) |
| Fronts × accounts, at a change of replica | 32 bytes each ([K2183](../bugs/K2183-a-front-fetches-all-accounts-again.md)) |
