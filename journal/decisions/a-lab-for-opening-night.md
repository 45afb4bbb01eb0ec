# A lab for opening night

`opening-night.toml` has 30 million users, 11 million memberships, 300,000 groups, 3,000 replicas and a million tails. This entry says what would have broken, and what the run needs. [The runs](../runs/opening-night.md) came later.
The figures are from eight cores of a busy machine, one run each, with the servers of `d4c57eb7`.

## What would have broken

| Fault | Change | Before | After |
|---|---|---|---|
| Each process derived every member's key, and outlined every group. | Keys are derived when used. Chains, outlines and crowds are made only for the groups that a process calls. | 190 core-seconds and 4.0 GB for a machine of clients | 9 and 0.7 GB for each of its two processes |
| A front's machine built its server's whole state. | Only replicas' machines do. | | |
| Each replica's record carried its rosters: a salted hash for each member, or over 300 MB for the large group. | Records carry one id in 64. `merge` makes the entries again from the seed. | 235 MiB for the full house, with 250,000 tails | 4.6 MiB with 10,000 tails, so about 400 MiB |
| The standby's first copy was made while all machines waited. | The named servers and their witnesses start alone, up to an hour ahead. | | |
| A machine had one process, with 20,000 files. | As many as three sockets for each client need | | |
| A dark site that held two replicas of a server voided the run: "struck two replicas". | It does so only for a fault of one replica. | | |
| The final reading opened five connections for each group. | One set for each authority | 36 s for 5,000 groups | 15 s |
| The largest home's replicas were placed as if fronts shared their work, with 23 other processes. | Each counts for a third of its users, and the busiest is placed first. | | A machine each |
| `packets` left out the users' delay and loss. Channels were followed evenly. | Each site's users have a namespace. Channels are drawn by their commits. | | |

The first change has a price: an answer is searched only for circles of the groups that its process calls. That is some thousands of the 300,000.

**Not chosen.** A saved starting state, built by a command of its own, would hold no standby's copy, and a stop of over ten minutes makes servers doubt their time. Names in place of addresses would let the
list be written before its machines exist, but would put a resolver on every dial. Made-up keys for users who never act would save two thirds of the accounts' cost, which is not what binds.

## What things cost

| What | Cost |
|---|---|
| A tail, with its share of joins, returns and commits | 14 core-ms over the run, so about 90 cores for a million on average. About 160 kB. |
| A small server's replica | 0.03 cores and 75 MB |
| Building a machine's 51 small replicas | 13 s, 1.1 GB of memory, 0.4 GB of disk |
| Building a replica of `server:1`: 7 million accounts and 69,000 groups | 68 s, 7.0 GB of memory, 2.4 GB of disk |
| Building a replica of `server:5` with **half** the large group | 145 s, 5.7 GB of memory, 6.9 GB of disk. The replica then took 4.4 GB to start. |
| The same with all of it | Stopped at 250 s, 7 GB and 9.2 GB of disk, for want of room. Expect 5 minutes, 9 GB and 12 GB. |
| Judging a hundredth of the run | 7 core-seconds and 0.4 GB |
| Judging a group of 2 million, with little traffic | 46 s, 69 core-seconds and 2.9 GB |

If those two grow in proportion, `merge` of the whole takes some ten minutes and under 40 GB.
One process did not read 20,000 groups back within 85 s, nor 60,000 within 450 s, on a machine that was overloaded fourfold. [The cause](many-groups.md#the-labs-slow-final-reading) was that machine.

## A rehearsal

`packets` played `extra/opening-night-hundredth.toml` on 21 hosts, with eight processes for clients and 10,146 tails. Every gate held, and the run was not void. The machine was full, so the times show little:
2,633 ms around the switch, of 42 joins, and five budgets missed.

One figure is a warning. While the provider is dark its users go direct, and a replica of the authority held 1,214 connections. A hundred times that is far more than 20,000 files allow.

## The full run

195 machines of eight cores and 32 GB, which is 1,560 cores, with 20,000 files for each process. List them in this order, and check the outcome with `layout`.

| Machines | `europe` | `provider` | `annex` | `america` | `asia` |
|---|---|---|---|---|---|
| Early: `server:5`, `6` and `7` | 2 | 2 | 1 | 5 | 3 |
| The other servers, and the fronts | 30 | 15 | | 22 | 15 |
| `clients`, with two processes each | 39 | 19 | | 24 | 18 |

- **Addresses.** The list needs all of them before the early machines start. Begin and end within one day of UTC.
- **Network.** Put each site's `clients` 40 ms and 1% loss from its servers, the same both ways, and that much further from other sites. That makes nine zones. With eight, the users of `europe` and `provider` can share one.
- **Ports.** UDP 7400 and 7401, and TCP 7400 to about 7560.
- **Disk.** Give `--dir` 25 GB on the early machines, and 5 GB elsewhere.
- **Records.** 295 files, nearly all of whose 400 MiB is on the `clients`. Leave the `.early` ones unless the run is cut short. Free the machines before `merge`.

| Step | Machines | Minutes, estimated |
|---|---|---|
| Build and start the large group | 13 | 6 |
| Copy it to the standby, until machine 0 says that that is whole | 13 | 3 to 10 |
| Start the others; build; start servers; bring members online | 195 | 2; 2; 1; 1 |
| Play and drain | 195 | 3.5 |
| Read back, and collect the records | 195, then the `clients` | 2; 3 |

That is about 350 core-hours, of which the early part is 25. Setup counts from the early machines' start, so `setup_s` will miss its 900 s if the others come late.
