# A newcomer's trials of 0.7.0

By a model that wrote none of the product. All ran on real processes, on one machine at a load of 40 to 180, so no time here is a benchmark. It began on a release build of `c348da2e`. Later commits were unoptimized builds.

## A community from the manual alone

Forty channels, a lasting link with a preview, joins by passes, and a Python bot that answers in every channel. `pip install` worked as written, and compiled for eight minutes. The bot's calls needed the type stubs besides the manual.
Through 30 kills, a power cut and a restore, it answered each of 215 commands once.

| Where the manual failed | Now |
|---|---|
| Nothing said how an app follows channels. `texts` does not tell of a new one, and a newly followed one starts with a screen: the bot missed 20 of 70 commands there. | `apps.md` says both. The behaviour was mended later (K2300). |
| `retract GROUP --all` was said to take all one's messages, and leaves those in channels. | Mended later (K2301) |
| Where a pass's key comes from. The page shows a newcomer none. | Said in `cli.md`, the guide and `web.md`. The page now shows it (K2302). |
| `invite list` calls a lasting link "the group's own". Python has no `Stopped`. `channel rename` was missing, and two channels can share a name. | Said |

## Trying to fork a group

Four groups were handed on, rescued and given new standbys, while links were cut, and servers paused, killed, wiped, restored and given other replicas and witnesses. For each group and server, one writer could reach only that server.
A run lasted 130 s, and had some 6,000 receipts. It failed if a position was used twice, a receipt went with no declared loss, a server gave one after its successor had, a lost text was on no disk, or a client did not list or drop exactly what was lost.

| Commit | Runs | Outcome |
|---|---|---|
| `c348da2e` | 9 | No fork. Two gave no verdict on one group, since the script did not reopen it. |
| `58a77dea`, `30b6a9b5`, `08dcab1c` | 2, 4, 1 | Passed |

**The random runs found nothing. Every find came from asking what a restored server has forgotten.**

| Id | Found | Then |
|---|---|---|
| K2142 | A backup from before the standby is reopened by its owner, and signs beside a rescue. | Fixed |
| K2143 | A witness that is no home lets a mass rescue stop a healthy successor. | Fixed |
| K2145 | A standby that is cut off at a start never shows a short rollback. | Fixed |
| K2147 | K2142 by the standing order, on the word of a home that was down | Fixed |
| K2148 | That fix raised a false alarm. | Fixed |

Each fix but K2148's was confirmed by the script that had found the bug. Disks that were put back in place, under the same inodes, were still known for copies.

## Features and faults together

| Trial | Outcome |
|---|---|
| Six members on both clients against a model of the manual: channels, passes, previews, timeouts, lockdowns, purges and replaced keys, between power cuts, handoffs, rescues, restores and moved replicas. Twelve runs of 300 to 1,400 steps. | K2144. The model's other complaints were its own mistakes. |
| 33 wake-ups, each beside a fault or a change | K2141. A device was woken in vain by its user's own `accept`, and by a block at the authority. |
| The page in three streams, through jumps, handoffs and losses, in four runs | It always showed what the owner read. |
| Erasure of channels' names, topics and texts across jumps, at a standby and in a backup; raids by passes; blocks | K2146 |
| 500 joins by passes with short time limits, through a handoff and a power cut | 3,248 failed tries, and 500 commits |
| 1,000 channels through a rescue and a handoff | Right, but `purge --author` took 98 s, and a TypeScript tail 13 s to come back. |

## The outside check

| Part | Trace |
|---|---|
| `stories` had no verdict | `greed` did not end, by K2140. It passed after that fix. `keptOrder` had gone stale: its source now waits for the operator's word. A story that hangs is now ended. |
| `siege` called a refusal false | The old record was gone. A new habit signs a leave, joins again and sends it, which gave the same line six times. The model now knows that rule, from the joins in the record. |
| `siege`, 1,024 false grants | The check took a trunk's indexes for positions, which shows only after a jump. |
| `restored-apps`, an unread count | Both clients rightly counted what a later backup had brought back. The rule went by the marker's position. |
| `stories`, `prying` and `orders` | Since `e3cb2782` the authority could not read the mock's `Pass`. Other stories that use one, and `siege`, then held in vain. A spy now fails on such an answer. |
| `stories`, `staleHome`, once | Its set-up stopped a home before the restarted server had heard it. |

At `761d0cfb` all 28 stories passed, in 330 s, with seed 42. **`siege` failed there, and is not mended:**

- The owner's purge of position 0 was refused, as `moderation.md` says. The model does not know that rule.
- Two `SetHome` commits are in no record of a write. By reading, TypeScript's `join` makes one to end an unanswered leave (`endLateLeaves`), with the home that it has just read. One of the two landed just after another device's change of home, and undid it. That looks like a race in the library, and has no test yet.

With seed 41, `losses`, `zones` and an upgrade from 0.6.0 passed at `5c77d61d`; `faults`, `apps` and `rescues` at `621b9680`; `faults`, `partitions` and `aftermaths` at `889dc763`.

## Changed tests, read again

| Test | As strict? |
|---|---|
| `rates` | Yes. One part is reversed by K442's rule, and an audit is new. |
| `fuller_copies` | Yes: the same 10 s, polled more finely |
| `skips` | Stricter |
| The simulation's `replays` | Yes. The three purges still name over 1,024 positions, unless 58 runs have one commit each. |
| K57's expected failure | It shows the bug. But the crowd stops at its first member who is refused everywhere, so a fix must not rely on it. |
| K184's | **No.** It had stopped seeing the bug: 11 of 18 real homes took over 5 s, and up to 8.3. The expected failure is back. |
| `checks/upgrades.py` | Yes, for the new program. It no longer checks the first screen that 0.6.0 gives, and compares versions as text, which 0.10.0 will break. |

## Arguments that no design can do better

| Argument | Verdict |
|---|---|
| K60; K1800's write that one replica had; K1593's forgotten dismissal | Not refuted |
| K6, a copy of a clean stop | A price. A jump at every start keeps its positions apart, and 1,024 jumps is a chosen number. |
| K1770 | It holds behind a cut. The row is about a server that is not cut off, and a second wire would bound that. |
