# The switch in one crossing

**Problem.** With [the local work cut](switch.md), writes still stopped while three messages crossed the link: the remainder, "ready", and the seals.
"Ready" is only the target's promise to serve, and it can give that before the last write. But a release cannot be undone, so a target that then
refused the remainder would leave the group with no authority.

## Options

| Option | Verdict |
|---|---|
| Keep three crossings | Safe, and still there for whatever the promise does not cover. |
| No frozen phase: one entry ends writes and releases, if the rest fits | All replicas must then count the rest alike. Bytes differ between them after a purge, and slots alone bound it at 60 kB each. It needs a new stored format. Not built. |
| **Freeze, measure the rest on the leader, and release at once if the promise covers it** | Chosen. The freeze costs one local commit, 1 to 7 ms on a quiet machine, and the source's machine does not change at all. |

The remainder must fit one request, which lands whole or not at all, so its room is charged once. Refusals never follow a release: if any is unconfirmed, the source
waits as before. A member can therefore force three crossings, and nothing worse. The promise is stored as a `ready` with no digest, so every rule that
keeps a ready copy keeps a promised one. It also holds requests as a ready one does. Looking absent instead would turn away a redirected request
that overtakes the remainder.

## Measured

`long-haul.toml` cut to 18 s, with 300 joins a second and 0.1% loss, alternately on one quiet machine. The three crossings are commit `13f9e01`.

| ms | Three crossings | One |
|---|---|---|
| From proposing the freeze until the target serves | 189, 185, 199 | 74, 82, 88 |
| Join p99 around the switch | 569, 767, 754 | void, 251, 832 |

The pause is 105 ms shorter. The joins do not show that: in most runs of either design a few took 700 to 1,000 ms for another cause. In the void run the
switch came after the load had ended.

On 90 machines with `avalanche.toml` and the same network, the join p99 around the switch was 939 and 1,812 ms with three crossings, and 624 in one run with one.
In the second of those the remainder waited 414 ms for a checkpoint, behind a pass of the notice that had met the limit on unstored blocks. A promised copy now has
room past that limit.

## What checks it

A model searches all 304,197 states of one attempt, with two streams, refusals, a disk that fills for good, leaders that forget, and requests that are lost,
repeated or overtaken. It has one commit for each stream, two requests on the wire, and no clocks. With any of these rules out it finds the fault:

| Rule taken out | Result |
|---|---|
| A full target takes the remainder; it keeps a promised copy | Stranded |
| The source releases only on a promise; only if the rest fits | Stranded |
| A new leader sends the remainder again, and not only the seals | Stranded |
| No refusal is unconfirmed | The target serves without it |

On real servers in simulated time, the target loses power at the release and comes back with no memory for groups and half its reserve of disk. It must
activate, and give every entry the verdict that the source gave. That test fails with the first rule out, and with the last but one. Its remainder holds upgrades of
format too, of circles that were planted in format 1.

Another test kills, pauses, fills or upgrades the whole of either side at each of seven steps, while members make circles and send the largest messages. At each step one
case has 2,048 circles. The simulation's ambushes do the same at random and among lying servers, with at most 256 circles, since its checker reads every stream
from every replica. Neither found a fault.

## Why the freeze stays

The plan was to delete the frozen phase, and to hold writers in a queue until the remainder fits. The rule is now that one: a frozen source releases
as soon as what is unconfirmed fits the promise, and no longer waits for "ready" because it once did not. But the queue is the freeze.

- All three replicas take writes. To hold them all, the leader must tell the others and wait until what they have proposed is applied. That is a commit's
  latency, and a log entry does it with no new failure to handle.
- To release in one entry with no hold, the machine must know that the rest is under 384 KiB. Slots do not tell it, at up to 60 kB each, and stored bytes differ
  between replicas after a purge. It would need a running count in the stored state, kept by every write during the notice.
- "Ready" must stay in any case, for a leader that is elected during the freeze and has no promise, and for a group whose seals take several requests.

On 90 machines the entry costs 9 or 10 ms, and cost 30 at an overloaded source. That is under the 50 ms for which one crossing itself was to be kept.

## Left

A full target lets each replica propose 2 MiB of remainder, which is at least five tries. If all of those are lost to elections, the group waits until the
target has room or restarts. The seals have always had such an allowance.

## A target's word ended the repeats

Two of 10,500 seeds (3002511 and 3007924 at `ab2a607`) left a group with a target that was "ready, waiting for the release". Both targets had lied for a while, and were honest again.
In one, a fragment's acknowledgement came twice, and the source took the second as the answer to the seals. In the other it noted an activation that had not happened, after a replayed or altered answer. Either way it
then only asked whether all replicas had the group, and never sent the seals again.

Only `Yes` now answers the seals, and a source that is told "not all replicas" offers the group again and sends what is lacking. Both traces are the same up to the release, and pass.
