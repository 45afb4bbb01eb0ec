# One way for a stopped group to go on

## The problem

Reopening and rescuing were two loops, each with its own checks, and the order of their steps was in no model. An owner's order was also filed at its server for good. So the operator had a further way to say "go on", by an order from an earlier outage, and a refusal of its own guarded against that.
A handoff's target took a group from its source with nobody's word.

## The rule

`crates/tenure/src/loss.rs` takes what the server is to the group and five facts, and gives the next step: ask, watch, fence, store, show, begin or refuse. One loop carries them out for every command. The search lets all facts change between any two steps.

| The server is | It needs, unless a person takes the risk |
|---|---|
| The authority | Another server's answer, [no tick of a twin](../bugs/K206-snapshots-of-two-volumes.md#the-real-servers-ticks), and then a filing of the loss |
| The standby | [A word](two-of-three.md) |
| A handoff's target that has seen no release, or [an earlier server](../bugs/K1820-going-back-to-a-copy-stops-nobody.md) | Always the risk, since nothing can stop the present one |
| That of the branch which a settlement keeps | Another server's answer |

An order that takes a group from another server now lives only in its call, unless it settles a dispute or is for a [veiled copy](../bugs/K1104-a-refusal-shows-a-kept-copy.md). The owner has `--risk-fork` herself, and the operator has the rescue that she has signed ahead. So an operator has two commands: `server confirm`, on the server's disks, clocks and silent witnesses, and `server reopen`, which declares a loss.

| Question | Chosen | Not taken, by reasoning |
|---|---|---|
| Fencing a target | The owner's flag | A lease from the promise on: a dead target and a dead witness would stop a group that has no standby. |
| A rescue that is signed ahead | An order of version 2, which names the appointment. It ends with that, or with the owner key. | Signing again after each record: it fails in silence while the standby is down. A provision in the chain: a new kind of weak record for every reader. |

A lasting order gives a dishonest standby one order to fork by for the whole appointment, where it had one for each record. One settlement beats every branch that rests on it.

## What was not deleted, and why

| Mechanism | Why recorded runs do not replace it |
|---|---|
| Ticks | They are the recorded runs. Homes keep them too, for servers that name no witness, which is every server of 0.6.0 after its upgrade. |
| Lineage | It tells a backup that its server has gone back, to the command. A tick is up to 10 s coarse, and a backup has no witness. |
| Ancestry's runs | They show whether a former server's copy has commits that its successor lacks, without naming a circle. No witness knows of commits. |
| Stored losses | Logs of 0.6.0 have them. Without them a second restore could miss a reopening that had given receipts. |

## Measured

One run each, with an unoptimized build on a busy machine. One command rescued 1,000 of 1,000 groups in 13 s, of which 12 are the lease. Against real servers of 0.6.0, four orders of upgrades gave no receipt beside a rescue, and the first of them did before.

With the lookout and the stage `Leaving`, four of the six long searches of leases held, in up to 8.1 million states. The fifth was stopped after about 15 minutes and 12 GB, so the two with a change of witness and a late message have not run to their end. The short ones, which CI runs, hold.
