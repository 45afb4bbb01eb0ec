# Runs on many machines, up to 0.3.0


**These figures are of earlier versions, up to 0.3.0.** Each is from one run of a release build. The reports in [journal/runs](.)
are named after the commits. The machines were AMD EPYC virtual machines with 4 GiB a core, which differ in speed by up to a factor of two.
Round trips were 80 ms between the sites, with 5 ms of jitter, and 2 to 4 ms within each. Traffic went through user-space tunnels of one
thread each. Misses are in **bold**. All scenarios but Fan-out and Long haul ran on these 90 machines:

| Machines in each site | Cores each | Ran |
|---|---|---|
| 3 | 8 | One replica each of a server that governs the large group, pinned to two cores |
| 30 | 4 | The other servers. Give them a core for every six replicas or fewer. |
| 12 | 4 | Clients |

The lab pins a replica to the last two cores that it may use. On these machines the network's interrupts take a third of a core there, so
the lab was started with `taskset -c 0-5`. Check `/proc/interrupts` on yours.

An **ordinary network** has packets of 1,500 bytes, loses 0.1% of those between the sites each way, and allows only CUBIC. Every other
run had **large packets**: up to 60,000 bytes, with BBR and no loss.

## Avalanche

25,000 joins in 40 s over 400 servers, with the handoff among them. Every gate held in every run.

![Join latency over the first run on an ordinary network](avalanche.svg)

| `avalanche.toml` | Budget | Ordinary network, two seeds | With the interrupts on the replica's cores | With 1% loss | Large packets |
|---|---|---|---|---|---|
| Join p99 around the switch, of about 1,300 joins, ms | 400 | 252, 249 | **449** | **726** | **446** |
| Join p99 of the whole rush, ms | | 233, 208 | 301 | 507 | 303 |
| Join p99 when calm, ms | 380 | 270, 269 | 281 | **743** | 268 |
| Pause in writes, ms | 300 | 51, 49 | 22 | 35 | 174 |
| Commit p99, ms | 150 | **191**, **192** | **204** | **333** | **185** |
| Tail lag p99, ms | 200 | 158, 144 | **213** | **572** | 115 |
| Whole handoff, of 2 million commits, s | 15 | **20.6**, **16.8** | **17.1** | **32.0** | **15.01** |
| Back within the calm budgets, s | 1 | **28**, **8** | **38** | **23** | **5** |
| Requests at the authority for each that a user made | 2 | 1.07, 1.06 | 1.07 | 1.07 | 1.08 |
| Connections at the busiest replica | 1,500 | **1,585**, 1,270 | **1,641** | 1,335 | 1,136 |
| A join's answer on the largest home's trunk, kB | | 11.6, 11.7 | 13.6 | 12.6 | 12.4 |
| The most that a replica of an authority sent, MB/s | | 75, 86 | 95 | 68 | 98 |
| The most of its segments that were sent again, % | | 0.13, 0.16 | 0.11 | 0.47 | 0.06 |

The authority has little to spare. Its two cores a replica are nearly full, and one tunnel carried 66 MB/s of small packets when tested alone.
In the run with large packets, the machine of the source's leader lost a quarter of its time to its host. An earlier build had 288 ms there.
Over 1% of the scenario's commits are sent twice or from the far site, and the rest have a p99 of 144 ms. Recovery is judged by the
calm budgets, so it misses with the commits. [The journal](../decisions/an-ordinary-network.md) has the profiles.

## Lanternfall

The whole ten minutes, with 50 million old commits, a handoff and two faults of one replica. Every gate held.

![Join latency over the run](lanternfall.svg)

| `lanternfall.toml` | Budget | Measured |
|---|---|---|
| Join p99 around the switch, of only 98 joins, ms | 400 | 298 |
| Join p99 of the whole rush, ms | | 188 |
| Join p99 when calm, and when disturbed, ms | 380, 600 | 284, 295 |
| Commit p99, ms | 150 | **180** |
| Tail lag p99, ms | 200 | 93 |
| Reconnect p99, ms | 600 | **1,272** |
| Longest pause in writes, around the handoff or a fault, ms | 500 | 442 |
| Whole handoff, s | 150 | **222** |
| Back within the calm budgets, s | 3 | **78** |
| Requests at the authority for each that a user made | 2 | 1.10 |
| Connections at the busiest replica | 1,500 | 1,034 |
| Its TCP segments a second | 18,000 | **25,218** |

No authority's replica passed 773 MiB of memory.

## Blackout

All three of the authority's replicas are paused for 15 s, and every gate held. In `extra/blackout-long.toml` the pause is 60 s. There
**14 of 81,000 visits missed their deadline**, which fails gates 10 and 11. The other gates held.

| | Budget | `blackout.toml` | `blackout-long.toml` |
|---|---|---|---|
| Requests at the authority for each that a user made | 2 | 1.29 | 1.82 |
| Connections at the busiest replica | 1,500 | **1,535** | **2,914** |
| Join p99 of those that arrive 5 to 10 s after the pause; 10 to 15 s after, ms | | 287; 291 | 4,592; 2,711 |
| Join p99 when calm, ms | 380 | 282 | **2,010** |
| Join p99 around the switch, of about 200 joins, ms | 400 | 225 | **470** |
| Commit p99, ms | 150 | **191** | **2,733** |
| Tail lag p99, ms | 200 | 105 | **11,458** |
| Reconnect p99, ms | 3,000 | **10,274** | **35,543** |
| Back within the calm budgets, s | 5 | **44** | **50** |

## Long tail

10,000 groups, the largest server dies for 30 s, and another hands off 400 groups and is switched off. After that, **one of 110,605 visits took
24.6 s where 20 are allowed**, which fails gate 10. The other gates and every budget held.

| `long-tail.toml` | Budget | Measured |
|---|---|---|
| Join p99 when calm, and around a switch, ms | 400, 600 | 283, 409 |
| Commit p99, ms | 300 | 177 |
| Tail lag p99, ms | 250 | 83 |
| Reconnect p99, ms | 8,000 | 5,554 |
| Back within the calm budgets, s | 10 | 4.1 |
| Requests at an authority for each that a user made | 2 | 1.71 |

## Fan-out

100,000 open tails, with a handoff and the death of the largest home. It ran in one site, on three machines of eight cores and 40 of four
for the servers, and 70 of eight for clients. Every gate held.

| `fanout.toml` | Budget | Measured |
|---|---|---|
| Tail lag p99, ms | 250 | **786** |
| Join p99 when calm, and when disturbed, ms | 100, 1,000 | **1,811**, **1,762** |
| Commit p99, ms | 50 | **806** |
| Reconnect p99, ms | 10,000 | 145 |
| Back within the calm budgets, s | 15 | **79** |
| Connections at the busiest replica of an authority | | 7,197 |

The largest home is one process. Its machine sent up to 1.7 Gbit/s, and 3.5% of its segments again. Once it was dead and its users went direct,
the p99 of joins was 330 to 450 ms.

## Long haul

What Avalanche asks of its largest far home and of the copy, [over real packets](../../CONTRIBUTING.md#real-packets) on 16 quiet Zen 3 cores, with no link-time
optimization. A cell has one figure for each of three seeds. Every gate held. The last run at 1% was on a busy machine.

| `long-haul.toml` | Budget | 0.1% loss | 1% loss |
|---|---|---|---|
| Join p99 around the switch, ms | 500 | 179, 172, 199 | 282, 255, 492 |
| Join p99 when calm, ms | 300 | 168, 155, 156 | 259, 237, 296 |
| Commit p99, ms | 250 | 173, 171, 175 | 231, 213, **372** |
| Tail lag p99, ms | 300 | 98, 100, 96 | 192, 179, 193 |
| Whole handoff, s | 15 | 7.8, 6.1, 6.5 | 11.2, 10.0, 11.6 |

## On 1,000 machines

**The present code has not run at this size.** Release 0.2.0 did, with large packets, on 1,102 cores: 958 of the machines had one core.

![Join latency over Lanternfall on 1,000 machines](lanternfall-1000-65ece1e.svg)

| Release 0.2.0 | Gates | Join p99 around the switch, ms | Of the whole rush, ms | Handoff, s |
|---|---|---|---|---|
| `lanternfall.toml`, with kills and no power cut | All held | 353, of 62 joins | 215 | **405** |
| `avalanche.toml` | All held | **581**, of 1,469 joins | 250 | **23** |
| `long-tail.toml` | **Failed**, and void | | | **Never ended** |

In the last, the lab of that release swamped the retiring server, whose groups could then not be read. It counted their commits as missing.
[A repeat on one machine](../bugs/K18-commits-reported-missing.md) gave the same kind of report, and lost nothing.

`power-cut.toml` has not run on separate machines with the present code.
