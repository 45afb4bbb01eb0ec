# Opening night

**The whole is overloaded from its switch on, collapses in the outage, and has no valid number.** A quarter of it has a p99 of 1,629 ms around the switch, which is 4.8 times the limit, and misses two deadlines. Each row is one run.

| Size | Build | Machines | Join p50; p99 around the switch, ms | Gates |
|---|---|---|---|---|
| The limit | | | 205; 340 | |
| Whole | `c348da2e` | 183 | | Void before time zero |
| Whole | `889dc763` | 190 | No switch. Nine in ten of the rush never ended. | Void. Deadlines failed. |
| Whole, with larger packets between servers | `bac35c85` | 245 | 3,326; 21,584 | Void. Deadlines failed, and tails were behind at the end. Nine held. |
| A quarter | `c348da2e` | 56 | 434; 4,053 | Deadlines failed, and three more by the lab's fault |
| A quarter | `2431443f` | 56 | 458; 10,351 | Deadlines failed. Ten held. |
| A quarter | `2431443f` | 73 | 395; 1,159 | Deadlines failed. Ten held. |
| A quarter | `e3b16cd2` | 73 | 363; 1,629 | Two visits missed their deadline. Ten held. |

The p99 is the report's. The p50 is from the tables, whose window is a little narrower.

## The question

`opening-night.toml` has a million tails, 3,000 replicas and links of up to 220 ms. One machine of 32 cores plays a hundredth of its traffic, and is full at that. So it cannot say:

1. Where a join's time goes at the whole size, phase by phase, and how far that is from what the links allow.
2. Which machine, link or thread gives way first under 2,000 joins and 10,000 returns a second, and when the provider goes dark.

Both depend on the size: on the largest home's 270,000 readers, and on an authority with a thousand callers. The smallest set that plays it is about 180 machines of eight cores ([the layout](../decisions/a-lab-for-opening-night.md)).

The first try was void before time zero, so a quarter of it is played next, on 56 machines. The question is the second one above, for the links: one machine has neither their loss nor their width.

## Method

Virtual machines of eight cores and 32 GB, which differ in speed by up to a factor of two, and whose hosts took up to 70% of their time. Traffic went through tunnels in user space, which carry about 100 MB/s and use the machines' own cores.
Packets were of 1,500 bytes, with only CUBIC, and links had the scenario's delay and loss. Users had their delay and loss to other sites only from about time zero until after the drain, since the lab's own reading is too slow otherwise. Within a site there was under 2 ms, where the scenario has 2 and 4. The users of `europe` and `provider` shared one zone. The builds had no link-time optimization.

**The limit of a join** is counted as its round trips alone: three of 40 ms to the home, for TCP, TLS and the request, and one from there to the authority. That is 120 to 340 ms. It leaves out slow start, lost packets and all processor time.

## The whole, at `c348da2e`: void

183 machines, seed 3101, 278 core-hours. It never reached time zero.

| Step | Took | What was seen |
|---|---|---|
| Build the large group | 327 s, and 430 on the slowest machine | 12 GB of disk. A replica then held 5.4 GB. |
| Copy it to the standby | 296 s | The target's leader was half idle. It wrote 26 MB/s. |
| Start the servers | 266 s | [The largest home's fronts never started](../bugs/K2180-fronts-of-a-large-home-never-start.md), until they were woken in turn |
| Idle, with all 3,000 replicas up | | A machine with 50 small replicas used two cores, and sent 1.8 MB/s |
| Bring members online | Gave up after 30 s | The lab read pages of 1,024 slots to find the heads that returning members hold. It did so directly, over far phones' links, which carry about 100 kB/s. It now reads 16. |

## A quarter, at `c348da2e`

`extra/opening-night-quarter.toml` on 56 machines, seed 3102, 61 core-hours, with K2180's mend. The users' delay and loss began at 6 to 9 s, and ended after the drain. **The p99 around the switch was 4,053 ms**, against a limit of 340.
[The report](opening-night-quarter-c348da2e.txt) and [the tables](opening-night-quarter-c348da2e.md) have all figures.

Gates failed. Those of `saved`, `atomic` and `no_gaps` all came after the provider's servers had been restarted, and their examples show the lab taking a position for an index: it missed a jump that a light tail brings as a notice. `tests/scenarios/jump.toml` has that now. `everyone_in` and `paging` failed truly, by deadlines.

| Who was last | Why |
|---|---|
| Returns from 15 to 28 s, at every large home: 13 to 20 s | Waiting. The fronts sent 3.5 of their later 21 MB/s, and machines were half idle. The users' round trips had just risen, which the estimate of a link's rate probably took for a queue (K2182). About 40,000 tails went direct, and stayed. |
| The old authority's own users, at the switch: 2 to 6 s | More work. Those direct callers shared its one front, on the busiest machine. |
| Every join while the provider was dark: one second more | Waiting for a dead server that the link names as a hint (K2181) |
| The dark home's users: 20 to 46 s | The fault. They wait for their home, and then stand in line at the authority. |
| At other homes, the slowest 1%: 1 to 2 s | Lost packets, in the handshake above all |

No machine was short of disk. The authority's were half idle, with 14,000 connections each. The machines that ran 50 small replicas were full.

## The whole, at `889dc763`

The questions are the two above. The quarter cannot show the authority's links and cores at the whole rate, or ten million members in compact rosters. The small servers get seven more machines, since theirs were full.

190 machines, seed 3103, about 340 core-hours. It collapsed 20 s in, before the handoff was due, and was given up before the final reading. So **it does not show that nothing was lost.** What clients saw broke no gate but the two of deadlines.
[The report](opening-night-889dc763.txt) and [the tables](opening-night-889dc763.md) have all figures. The users' far links got their delay at 13 s.

| Seconds | Offered each second | Joins that ended | Their p50; p90, ms (limit 205; 270) | The authority's five machines, median: computing; network; stolen; idle, % |
|---|---|---|---|---|
| 0 to 10 | 10,000 commits and 500 joins, most in small groups | | | 21; 10; 30; 37 |
| 10 to 15 | And 2,000 joins | 96% | 641; 2,194 | 29; 12; 30; 25 |
| 15 to 20 | And 10,000 returns | 43% | Never | 34; 13; 33; 20 |
| 20 to 25 | | 1% | Never | 34; 14; 36; 19 |
| 25 to 80 | | 4 of 94,712 | Never | 24; 21; 34; 23 |

A replica has six of its machine's eight cores, so that much idleness means full. Disks kept them waiting under 5% of the time, and links carried at most 31 of 100 MB/s.

**Who was last: everyone, waiting for the authority.** Of a typical join's 620 ms at 10 to 15 s, 175 went to the dial, the handshake and the home's first word, and 442 to the rest.

| When | What was measured |
|---|---|
| Before the rush | A replica's live threads used 1.3 to 1.4 cores, for 2,400 commits a second and a thousand homes |
| 15 to 23 s | They used 2 cores, and waited for a core longer than they ran. The hosts took a third of those machines, so a replica had about three cores in all. Commits slowed from 5,600 a second to 2,200. |
| 24 to 33 s | Two logs changed leader. Users went direct: each replica had 8,000 to 14,000 connections, and sent 3 to 5% of its segments again. All five stopped serving, and no later sample found one that did. |
| 29 to 33 s | The same befell the largest home's replicas. They are in older links, so users call them too. |
| Until the end | A join dialled 67 times on average. The logs' threads were nearly idle, the live threads used 1 to 1.5 cores, and few commits were made. Nothing had recovered 50 s after the last user gave up. Some 300,000 tails were still being asked for. |

What went well: a replica of the ten million held 2.3 GB where it had held 5.4, and the largest home's fronts started by themselves, in about 90 s. The standby's copy took 376 s.

### What stands in the way

1. **The authority's processor time.** Three quiet cores serve [2,500 joins a second](../decisions/the-logs-pipeline.md) across three replicas. The target adds 10,000 returns and 2,000 commits, and these machines gave each replica about three cores. The profile is flat. Quiet machines might carry it, but that is not measured.
2. **Overload does not end (K2184), which is the worse fault.** A replica that does not serve signs no word that it is full, so nobody stays at home. Clients have a budget only for calls that were turned away, and not for those that time out or are reset. Both are by reading and from the count of dials. Why the logs stayed unavailable with idle threads is not traced. The likely causes are that their calls share the live threads and the listener with the crowd, and the tunnels' loss.
   [It was the links](../decisions/giving-way-to-the-log.md), and the guess about the threads was wrong. Tried next: one budget for all of a client's direct dials, with a long back-off; and a replica that does not serve refuses users before the handshake. `extra/dead-home.toml`, with the authority held to one core, may show it on one machine.
3. **Small servers.** Fifty replicas take 3 to 4 cores and 10,000 to 24,000 connections under a light load, since each talks to hundreds of others.
4. **The lab.** A run costs 340 core-hours, of which the 190 s of play are a quarter. Building the large group takes 5 to 8 minutes.

## A quarter again

The whole collapsed before its switch, so it shows nothing of the mends for the switch, the dark provider and the lab's jumps. Do the gates hold at a quarter now, and what is the number? The machines are as before.

Seed 3104, 55 core-hours. [The report](opening-night-quarter-56-2431443f.txt) and [the tables](opening-night-quarter-56-2431443f.md) have all figures. The lab's jumps are right now, and the returns' stall at 15 s is gone: their p99 until 29 s fell from 19.6 s to 1.9.
The number, 10,351 ms, came out worse, and its slowest joins were at homes on full machines. Is it theirs, or the product's? The same build and seed with 38 machines for the small servers, in place of 21, will say.

## A quarter, with room

73 machines, 77 core-hours. **It was mostly the machines: the number is 1,159 ms.** The earlier build was not played on this layout, so these runs do not say whether the code got better or worse at the switch. Homes took 11% more processor time than with it, on the 56.
[The report](opening-night-quarter-73-2431443f.txt) and [the tables](opening-night-quarter-73-2431443f.md) have all figures.

| Around the switch, ms | Dial | Handshake | To the home's first word | Authority, transfer and checks | All |
|---|---|---|---|---|---|
| The limit, for a typical join | 40 | 40 | 40 | 85 | 205 |
| Typical | 52 | 50 | 57 | 234 | 395 |
| The slowest 1% | 54 | 55 | 52 | 1,210 | 1,373 |

The typical join is within twice its limit. It spends its excess in the last step, where 35 kB need two more round trips of slow start. The authority's machines computed for 19% of the time, and were idle for 61%.
Nine in ten of the slowest were in `asia`, and none dialled twice. A lost packet on a trunk of 220 ms is the likely cause, and some of those homes' machines lost half their time to their hosts.

Through the outage, joins at healthy homes took 400 ms more (K2181). **783 resumes and returns missed their 30 s** (K2186). The guess that they were the provider's users [was wrong](../bugs/K2186-readers-are-late-after-an-outage.md). Its largest home's joins had a median of 3 to 7 s, and a p99 of up to 27. Three of the authority's replicas held 14,000 connections each, at a quarter of the size.

## The whole again

K2184 was traced to the authority's full links, and mended on both sides with one machine's narrow links. Does the whole now get through its rush, its handoff and the outage, and lose nothing? What is its number?
One machine cannot say, since the crowd that did the harm had a thousand homes and 300,000 tails. A quarter cannot, since it never collapsed. The small servers get 144 machines, since the quarters showed that more than 25 replicas fill one.

With packets of 1,500 bytes a tunnel carries about 50,000 a second, which is far less than a real machine's link. One machine already shows that a crowd's dials can still fill so narrow a link for good, so a second run with them would add little.
Servers therefore get packets of 9,000 bytes among themselves, and users keep 1,500. **So this run cannot show that the mends alone end the collapse.**

245 machines, seed 4102, about 460 core-hours. [The report](opening-night-bac35c85.txt) and [the tables](opening-night-bac35c85.md) have all figures. A first start, with small packets, was given up for this one after 16 machines had run for seven minutes.
**The run is void:** the lab's clients lacked a socket 23 million times. When that began was not recorded, so it may have made the later rows worse.

| Seconds | What happened | The rush's joins: p50; p99, ms | Never ended: joins; returns |
|---|---|---|---|
| 10 to 30 | The source served the whole load, on 4.2 cores and 60 MB/s at its busiest replica | 415; 1,090 from 15 s | None; 0.3% |
| 30 to 40 | The handoff began. The slowest joins waited 20 s for a first word, nearly all at the largest home. | 482; 21,056 | None; 6% |
| 40 to 48 | It switched at 40.7 s, with a pause of 2.8 s, and was done after 18 | 2,655; 8,663 | None; 74% |
| 48 to 80 | The target was short of processors, and put joins first. Its links' queues stayed under 0.13 s. | About 1,100; 11,000 to 13,000 | 0.3%; 83% |
| 80 to 100 | The provider went dark, with two of five voters. The others' listeners filled, at 13,751 callers. | Never | 51% |
| 100 to 190 | Replicas were killed. The links' queues reached 5 s, and the logs kept changing leader. | Never | All but three, until 120 s |

**Nothing saved was lost.** The final reading found all of 2.3 million receipts, and the gates of forks, authority, the fold, privacy and doubles held. `no_gaps` failed 52,745 times. Its eight examples are tails that had not caught up by the end, and the rest were not read.
The target came back at about 198 s, 48 s after the last new load. That is also when the users' delay and loss were taken off, so it is not shown that it would have by itself.

What stands in the way now, in order:

1. **The target cannot carry what the source could.** Its bulk thread took 0.6 to 0.9 cores for 50 s after the handoff began, and the host took over 40% of its first replica's machine. What that thread did was not traced. Returns that wait go direct, and the listeners fill.
2. **Users' dials still fill the links** once voters are lost (K2184).
3. The 20 s at the largest home, in the handoff, are not traced.
4. The lab needs more sockets for a crowd that goes direct.

The lab has a fault of its own here. It looks for the leader to kill on each machine, and when one finds none it takes replica 0. So a second replica was killed, at about 130 s, which the scenario does not ask for.

## A quarter of the release

The whole was void, so it says little of K2186's mend, which no run on one machine could show either. Do a quarter's deadlines hold now, and have the mends for overload made it worse? The 73 machines and packets of 1,500 bytes are as before, with a new seed.

Seed 4104, 72 core-hours. [The report](opening-night-quarter-73-e3b16cd2.txt) and [the tables](opening-night-quarter-73-e3b16cd2.md) have all figures. **Nearly, and in part yes.** These are single runs on other machines, so small differences mean nothing.

| | `2431443f` | `e3b16cd2` |
|---|---|---|
| Join p99 around the switch; its median, ms | 1,159; 395 | **1,629**; 363 |
| Visits that missed their 30 s | 783 | 2 |
| Reconnect p99, s | 23.5 | 12.9 |
| Tail lag p99, ms | 483 | **3,747** |
| The longest gap in a group's writes, s | 7.2 | **13.8** |
| Calm again, s | 114 | 115 |

All of the slowest joins at the switch were at `server:2`, one of whose fronts was on a full machine that lost 42% of its time to its host. The tails' lag is what one would expect of keeping readers at a slow front, but that was not traced.
