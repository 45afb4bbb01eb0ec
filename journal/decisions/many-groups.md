# A server with many groups

**The target.** With a million idle groups a replica takes 4 GB, 0.1 cores and 50 kB/s, starts in 10 s, and answers `/health` in 10 ms. Beside 100,000 groups, 500 small ones are handed away each second.
**Memory and the start are missed fivefold, and the handoffs by a fifth.** No run had more than 100,000 groups, so all that is said of a million is arithmetic.

**How it was measured.** The lab seeds 100,000 groups of ten members on one server, with three other homes. The servers are then started on those files, with nobody online. `crates/client/examples/hand_away.rs` gives the owners' orders.
Each figure is one run. "Quiet" is an AMD EPYC with 32 cores that ran nothing else. "Busy" is a machine of that size at a load of 40 to 140, where only processor time and bytes mean much.

| One replica, 100,000 groups | 0.6.0 | Before, busy | After, busy | After, quiet |
|---|---|---|---|---|
| Memory, MiB | 3,100 | 3,200 | 2,540 | 2,220, with packed rosters |
| Cores at rest | 1.2 | 0.05 | 0.01 | 0.01 |
| All traffic at rest, kB/s | 3,700 | 9 | 10 | 10 |
| `/health`; `/status`; `/metrics`, ms | 400 to 1,000 for each | 1; 438; 597 | 1; 1; 2 | 1; 1; 2 |
| Until it serves: s; core-seconds | 15 to 20 | 7.6; 18 | 16, at twice the load; 20 | 5.3; 31 |
| In the next 20 s: core-seconds; MB sent by all | | 18; 191 | 5; 80 | 5; 61 |
| A home with 60,000 of them: MiB; core-seconds from its start | | 390; 7.6 | 235; 1.1 | 230; 1.5 |

## What went by the number of groups

| What | Now | Gain |
|---|---|---|
| Sweeps, the search for full groups, rosters' keys and unfed copies, each every 10 s. `/status`, and so each scrape. Whether a caller is a home or a standby. | Each view has a *census*, kept from the difference that publishing already took. It names the few groups that need a look, and counts the other servers. | The rows for rest and for `/status` |
| The search for full groups also left four entries in a map for each. | Only groups near the limit are looked at. | About 100 MiB |
| Each new leader of a home sent its card to each group, in a call with a round of the log. | It asks each authority which of 2,048 groups may lack it. | The rows for the next 20 s, and for a home |
| Any change of a chain had each witness and each replica build a vouch's whole tree, and the poller walk all chains. Past 250,000 groups, each was compared every 20 s for ever. | The tree is in buckets by the leaves' first bits, and a change costs one. A vouch covers two million. | Not timed alone |
| Each offer made the target count its copies among all groups, inside the log. | It keeps the list. | Not timed alone |
| A chain was held twice, each with room for four records. Each group had its own copy of each home's card. | Chains fit, and a start shares what is equal. | 600 MiB |
| A log's groups were loaded by one thread. | By eight | No gain on the busy machine. Processor time rose. |

**Not chosen: a trie for the vouch.** It needs no rebuilding when the count doubles, but its paths are longer, and small trees would have had other roots. Up to 256 leaves the buckets give the tree of before.

**Not chosen: a census that is taken when it is asked for.** It would hold an old view, and pay for ten seconds of commits on a live thread.

## What binds memory and the start

| A group of ten, by the allocator's count before rosters were packed | Bytes |
|---|---|
| Its last block's 17 slots, with their ids and opening | 5,600 |
| Its stream and settings. Two empty first screens were part of that, and are boxed now. | 3,700 |
| Five maps with a few rows each, in nodes for sixteen | 4,300 |
| Its roster | 3,200 |
| Its tenure and key, with room for a handoff | 1,800 |
| Its chain and its row in the directory | 1,700 |
| The store's index, and the rows of the log's own maps | 1,800 |

No line is a quarter of it, and the last two alone are nearly 4 kB. A start's profile is as flat: it decodes and hashes each slot and row again, in 200 to 300 µs.

So the target needs groups that *sleep* in the store, with only a summary in memory. **That is not built.** Fourteen readers walk all groups at a start or on demand, and each needs its part of the summary.
Applying must not wait for a disk, so a proposer must wake a group first, on every replica. And anyone can ask for any group, so they must go back to sleep, without looking changed to those who follow views by identity.

Moving each last block to the store would take off a fifth. It was not tried, since each small group's first join would then wait for a disk.

## Handing many away

| Quiet, beside 84,000 to 100,000 groups | Moves a second | Core-ms for each: source; target |
|---|---|---|
| 0.6.0, on four cores, 16 at once | 11 | 115 beside 60,000 |
| With the changes above, 400 at once | 388 | 23.1; 24.8 |
| A notice sends no empty pass but the last four, and no connection to the counterpart is closed | 378 | 22.2; 21.6 |
| The same, 800 at once | 421 | 20.9; 21.5 |

**The wrong guess** was that the notice's sixteen empty passes were a third of a move. They were a twelfth.

Processors bind. With the homes' 8 ms and the owner's 7, 421 moves take 24 of the 32 cores. The profile is flat, and its top is threads that sleep and wake.
Two causes grew with the handoffs under way: each pinged three replicas every 50 ms, and each change of any phase woke every owner who waited. Pings now slow down past 32 handoffs, and an owner waits for their own group.
On the busy machine, with 600 at once beside 5,000 groups, a move fell from 16.9 and 18.3 core-ms to 11.6 and 14.2. The later build also has the logs' new beat and framing, so not all of that is these two. It was not run on the quiet one.

By the command line, 16 at once, a move costs the source 41 ms beside 1,000 groups and 67 beside 60,000. The likely rest is erasure, which rewrites each file of 16 MiB that held one of the groups.

## What still goes by the number of groups

- A start looks at each group for its witnesses, and asks a standby about each of its own. A home's new leader sends 36 bytes for each.
- Each log's leader lists its groups' homes every five minutes, off the live threads.
- A page of a home's key changes is looked up in every group that has a member there.
- While a disk is low, every group is weighed each second. `/status` lists each standby's copy, and looks at each lease.
- Admission counts a small group as about 35 kB, and groups may have half the memory. So a million need a machine of 70 GB.

A small server's cost goes by its peers. In a run of 250 servers an idle replica took 0.04 cores, and held 300 to 2,000 connections. Each pair polls every 3 s, and each answer is passed to two fellows.

## The lab's slow final reading

It was put down to the lab, and is the servers' doing. Locating a group, writing to it and opening it took about 10 ms, and its one page 0.1 to 1.5 s. Pages are served by threads that give way to all others.
On the busy machine those ran for 0.11 s and stood in the queue for 4.6. The same programs read 190 groups a second at the worst times, and three times that at better ones.
**The wrong guess** was that the clients, who share connections there, closed each other's. Only 163 were ever opened.

## Channels at full size

`channels.toml` held every gate and budget at its first run, on the quiet machine: 97 ms around the switch, 26 when calm, and a handoff of 0.45 s. That goes to the standby, which has folded the channels beforehand.
Building the state, that first copy and bringing members online took 45 s. A handoff to a server with no copy was not timed.

`purge --author` took 98 s for 1,000 channels on the busy machine. Both clients now clear four streams at a time, which was not timed. More would pass a reader's limit of pages when channels are long.
