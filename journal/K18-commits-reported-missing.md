# K18: 24,884 commits were reported missing on 1,000 machines

**Found by** the lab of 0.2.0, once. It had swamped the retiring server, could not read that server's groups, and counted their commits as missing.

**Not settled, and no loss has been shown.** One run repeated the swamping on one machine, with the programs of `065686e`.

| | |
|---|---|
| Scenario | `long-tail.toml` cut to 32 servers, 2,400 groups and 600 commits a second. The retiring server keeps its 400 groups, and is not switched off. |
| The swamp | From about 80 s on, 15,000 connections asked that server for chains, and its three replicas were held to one core. |
| As before | Its handoffs never ended, and 4,362 joins and returns missed their deadline. |
| Saved | 73,567 checks, with no commit missing and no stream unread. No other gate of safety broke. |

The run was void, since the generator fell 91 s behind, and the machine was building beside it. The final reading came from the running servers: the lab restarts a server on its disks only if it cannot be read.
So this shows no loss under that overload, and says nothing of the disks.

**Left to do.** A run that is not void, with the retiring server killed and read again from its disks. With 80 servers the lab does not start at present: see [what the mends cost](what-the-mends-cost.md#connections-at-a-start).
