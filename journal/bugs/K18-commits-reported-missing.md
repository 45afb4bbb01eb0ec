# K18: 24,884 commits were reported missing on 1,000 machines

**Found by** the lab of 0.2.0, once, in `long-tail.toml`. It had swamped the retiring server, and could not read that server's groups.

**Cause.** That lab counted every commit of a stream that it could not read as "not there". [It now tells unread from lost](../decisions/a-true-lab.md#unread-is-not-lost).
On one machine the false report repeats, and the disks hold every commit, with 0.2.0 too. The servers needed no change.
The disks of the 1,000 machines were not kept, so that run itself cannot be checked.

## The runs

| | |
|---|---|
| Scenario | `long-tail.toml` cut to 8 servers and 600 groups, with 3% of members online, 6 joins a second, 100 returns and no added delay. The retiring server keeps its 400 groups, their history and their 200 commits a second. |
| The swamp | From the first handoff on, 24,000 clients each locate a group once a second until it has moved, as the old lab's did. Another then takes its place. The server's three replicas share one core. The busiest held 15,856 to 18,240 connections, against 15,453 on 1,000 machines. |
| Programs | Release builds of `3a0ef07` (0.4.0) or of 0.2.0, each with its own lab, on eight cores of a busy machine |

Each row is one run. None was void: the generator was at most 6 ms late at p99.

| Release | Swamp | How it ends | Checks of `saved` | Lost | Unread |
|---|---|---|---|---|---|
| 0.4.0 | 90 s | Every server loses power, with about 100 groups still to move. All start from their disks before the reading. | 53,134 | 0 | 0 |
| 0.4.0 | 90 s | The retiring server is killed. The lab finds it silent, restarts it and reads again. | 52,915 | 0 | 560 streams at first, and no commit after the restart |
| 0.4.0 | 50 s | The swamp stops. | 39,059 | 0 | 0 |
| 0.4.0, with 16 servers and 1,400 groups on 11 cores | 90 s | As the first | 70,351 | 0 | 0 |
| 0.2.0 | 40 s | The retiring server is killed, and stays down. | 21,497 | **8,251 "not there"** | Not told apart |
| 0.2.0 | 40 s | Every server loses power, and starts from its disks. | 21,841 | 0 | 0 |
| Control: 0.4.0, 6 servers | 30 s | The same, but the retiring server gets a copy of its disks that is 10 s older. | 13,796 | **547** | 7,456 |

In the control the server noticed the copies, and served only after a `confirm-copies` that was wrong on purpose. It then stopped 146 groups on being shown a head that it lacked.
Where the server stayed down, tails stopped too. The lab of 0.2.0 also failed 12 checks of `authority` there, and none when the servers came back. Those were not traced.

**After the swamp** the handoffs end. In the third run 211 groups were left 2 s before it stopped, and all had moved about 45 s later. Every group then had one authority and took a commit.
In the first run all had moved about 30 s after the start. `everyone_in` failed 4 times in the third run, for late joins, and 10 times in the first. No other gate failed in either.

**Unlike the old run,** this swamp slowed the handoffs to about three a second, and did not stop them. Only the kill made the server unreadable.

## What did not work

| Try | Result |
|---|---|
| 32 servers and 2,400 groups, at `065686e` | Void, with the generator 91 s behind. 73,567 checks and no loss, read from the running servers. |
| That size again, with the scenario's delays | Stopped: the generator got two cores, and work piled up before the swamp began. |
| Three small runs with the generator and the servers on the same cores | Void by 4 to 8 s, with no loss. Cores of its own and a higher priority mended that. |
| The scenario's own last fault, a `kill` with no `for_s` | Not used: the lab excuses a server that is killed for good, and would have read nothing of it. |

## The test

`a_retiring_server_that_is_swamped_and_loses_power_keeps_every_commit_with_a_receipt`, in `crates/server/tests/server/overload.rs`, has 20 groups and 3,000 such clients on narrow simulated links.
Both servers lose power among the handoffs. Every handoff must then end, and the target must hold each receipt's commit. It takes about 5 s.
No fix goes with it. With the source's disks set back by 10 s it fails, at a handoff that stalls.
