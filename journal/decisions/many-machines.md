# The lab on many machines

## Agreeing without a coordinator

Machines must start together, and none may take commands from another. A start time on the command line
was the first idea. But setup takes 15 seconds for one scenario and nearly three minutes for another, so a
fixed time either idles fifty machines or voids the run. The end has the same trouble: a server must stay up
until the last final read. So each machine shows its stage, and waits for the others. The same datagrams
carry the time.

Two things that one process simply knew had to be found out. The end of a handoff was read from the group's
chain, until [that became a load](a-true-lab.md#how-a-machine-learns-of-a-handoff). A fault's victim is chosen a second before the strike: a machine that asked a little late would see
the next leader, and kill that too. The merge voids a run in which this happens all the same.

Clients need each stream's length and expired slots, which used to come from building it. None of that
depends on a signature, so client machines work it out in a few seconds instead of signing 50 million entries.

## The record

Lanternfall has 1.9 million writes, and their ids and entry hashes alone, as sent and as read back, would
take 45 MB. A saved write now keeps its id and one byte of its entry's hash, since the id is a hash over the
entry. Entry hashes in the final state keep 48 bits. Times are differences, in steps of 64 µs that are added
to the skew. With byte columns and zstd, the first full run's records took 59.5 MiB. About a quarter of that
is on the one machine that reads the large group back.

## What went wrong

- The first rehearsal failed gate 6 once, and the first fan-out run 1,080 times. The fault was the lab's. A
  closing tail waited for the receipts of its own machine, and the checker held it to those of all. Tails now
  stay open through the drain. The gate is unchanged, and has held in every run since.
- The first fan-out run was void, with the generator 5 s late, and 2,990 visits missed gate 10. Twenty client
  machines could not verify five million deliveries a second. With 31, and tails read at a lower priority than
  joins, the generator kept time and the gates held. That left 11 machines for the homes, whose tunnels filled.
- In the first full Lanternfall, calm commits had a p99 of 298 ms and joins 587 ms, in every period alike.
  The small groups connect thousands of pairs of servers, a new connection costs two more round trips of
  80 ms, and a home took an authority's three replicas in turn. So a lookup and the join after it each paid
  for one. A quiet home now keeps to one replica, and the lab warms the writers' paths.
- The same run copied 113,000 commits a second. The first guess was the target's single apply thread, from a
  misread `top`; its threads together used one core. The socket could carry 44 MB/s and averaged 24, and answers
  came in bursts of four or five. Requests in flight went from 12 to 28.
- A second full run had those three changes, larger tail writes, and 27 machines for the other servers instead
  of 19, so their effects cannot be told apart. Calm commits fell to 180 ms and joins to 358, and the handoff
  from 441 s to 382. Its write pause rose from 120 ms to 242, for a reason that was not looked into.
- Unexplained: in one small run of twelve loopback hosts, on eight cores shared with other heavy work, a
  handoff took 14 s instead of 2.6, and writes then stopped for 29 s after the new leader was killed. Its logs
  were not kept, and it did not recur in any run on separate machines. A follower that was being refilled by
  starved low-priority threads would explain it. See [speed-of-a-copy.md](speed-of-a-copy.md).

## Getting ready for 1,000 machines

| What grew with the count, or hurt on one core | What replaced it |
|---|---|
| Every machine asked every other for its stage: a million datagrams a round. | Each trades the whole list of stages, a byte a machine, with three others. A tree of waiting parents would have needed new parents for a lost machine's children, and one hub would have been one more thing to lose. |
| Clocks were set once, and drifted 29 ms apart in ten minutes. | Each follows another's throughout, and keeps the quickest reading until it is old. |
| Users were dealt out in turn, so every client machine called every home in its site. | A machine plays a range of users, and so a few homes. |
| Every machine asked the authority for the chain once a second, and would have connected to the new one at the very switch. | Most ask a home that they call anyway. |
| Every machine derived three million keys. | It derives those of members, joiners and its own servers' users. Machines of three cores were built in 5 to 11 s. |
| One silent machine stopped all, and their records were lost. | After the start the others go on. A lost machine with clients voids the run, since its violations went with it. |

`smoke.toml` on 1,000 loopback hosts held every gate, and took 15 s to set up. Its first run reported 14 ms of
skew where there was none: a reading that had been held up one way passed for proof that the clock was wrong.
Mended, it reported 1.4 ms. No run on separate machines has reported on the new clock yet.

## A rehearsal on too few cores

Machines could not be had for four attempts, of 260, 50, 24 and 18. The fifth got 46, with 150 cores, which
was under half of what the last full run had, and all that was left for rehearsing. Setup took 195 s, of which
172 were the authority's replicas signing their history. 44 s into the run, the power was cut to the replica
that had led the large group's log at the start. A marker file lost its unsynced bytes, and the replica was
started again ten seconds later and rejoined. Its 10 GB of finished history were on a disk that the cut did
not touch.

The rest failed. The machines with 40 to 54 replicas on three cores were saturated whenever they were looked
at. About 55% of their time was the kernel's and 15% was taken by the host, and the tunnel took a core.
Their replicas logged a new leader 160 to 1,100 times a minute on each of two machines. One held 30,000
connections, accepted 500 a second and sent 27,000 packets a second, and did so still when only tails and the
final reading were left. A replica of the third largest server then had no leader in any log, and had
saved under 90 entries in each.

The lab made this worse to learn from. A machine wrote its record only after the final reading, which waits out a
deadline for each group that does not answer. When the machines had to go, no client's record existed, so not
even the gates on safety could be judged. A record is now written before the reading as well. Without a
finished rehearsal, the large run was put off.

### Looking for what kept it down

296 replicas ran on three or four cores of one machine with 60 commits a second, which left under a fifth of
those cores idle. Then they were squeezed onto one core for about eight seconds.

| Trial | Outcome |
|---|---|
| Alone | Up to 590 new leaders were logged in three seconds. That died down about 20 s after the cores came back. |
| Three at once, with `ad44c66` and `5538752` side by side | The same in both, in 20 to 30 s. |
| Four or six at once | None recovered in the 28 s left. They also stalled other work on the machine, so a shared disk or kernel may be why. |

The guess was elections. A log without a leader campaigns every 50 to 100 ms on each replica for as long as it
takes, which is some forty times the calls of one that rests, and would account for most of those packets.
A pause that grew to between half a second and a second made no difference that showed, in six trials, and was
left out. Not tried: a longer wait before a leader is given up on a machine that runs late, and fewer connections
opened by callers who ask a second and third replica. So slow recovery is reproduced and is older than the
latest changes. [overload.md](overload.md#homes-that-are-short-of-processor-time) has what came of those two.

## The run on 1,000 machines

Its figures are in [the manual](../../docs/performance.md) at commit `65ece1e`, and the mends in
[full-links.md](full-links.md). There were no machines left for a second rehearsal, so only a smaller scenario on
50 loopback hosts came before it. That was a mistake of kind: loopback has no limit on packets, which is what failed.

- The layout held. At about two replicas a core no home was starved, and the largest used 0.7 cores a replica.
- The cut was meant for the leader of the group's log, and hit a follower. Which replica led was guessed, not asked.
- Three machines had broken links to some peers.
- A second, shorter run began on the same machines with commit `629caf2`: ten million commits, 240 s, the same rates,
  and the same replica cut at 64 s. Before the cut, the leader's link carried 27,000 to 39,000 packets a second
  where it had been near its limit of 45,000. At 86 to 94 s all three replicas served, the log had had no election, and
  the copy was at 10.1 of 10.3 million. Then the machine that directed the run was shut down. **It was never
  judged, and is no evidence that the fault was mended:** on one machine that commit later failed just as the first did.
- The first run's records and plot were on that machine, outside the repository, and went with it. The figures had
  been written down. A plot should be committed before anything else is tried.

A repeat needs about 28 minutes of 1,102 cores, ten of them for the machines to start.

## Runs of the second release

These are of commit `65ece1e`, one run each, with the scenarios unchanged and new seeds. The reports are in [runs](../runs), where
the two in JSON keep only the busiest machines and processes. The lab then had [errors of its own](a-true-lab.md), so
reconnects and outages do not compare with later runs.

The 1,000 machines had 1,102 cores: eight each for the two authorities' six replicas, 12 with four and 24 with two for the
largest homes, and one each for 538 other servers' and 420 clients' machines. The 90 had 384 cores. Sites were 80 ms apart,
with 5 ms of jitter, over user-space tunnels. Unless a row says otherwise, packets had up to 60,000 bytes, with BBR and no loss.

| Scenario, machines | Network | Gates | Join p99 at the switch (joins); of the rush, ms | Commit p99, ms | Handoff, s | Connections |
|---|---|---|---|---|---|---|
| [Lanternfall, 1,000](../runs/lanternfall-1000-65ece1e.json) | | all held | 353 (62); 215 | 227 | 405 | 3,519 |
| [Avalanche, 1,000](../runs/avalanche-1000-65ece1e.json) | | all held | 581 (1,469); 250 | 232 | 23 | 1,111 |
| [Avalanche, 90](../runs/avalanche-90-cubic-65ece1e.txt) | 1,500 bytes, CUBIC | all held | 1,019 (1,637); 872 | 264 | 23 | 1,040 |
| [Avalanche, 90](../runs/avalanche-90-cubic-loss-65ece1e.txt) | and 0.1% loss | **1,250 missed deadlines** | no switch; 39,812 | 3,827 | **never** | 1,201 |
| [Avalanche, 90](../runs/avalanche-90-bbr-loss-65ece1e.txt) | the same with BBR | all held | 1,308 (1,359); 5,154 | 5,622 | 27 | 1,314 |
| [Fan-out, 116](../runs/fanout-116-65ece1e.txt) | one site | **1,235 missed deadlines** | 1,731 (405); 24,013 | 7,749 | 12 | 14,161 |
| [Long tail, 90](../runs/long-tail-90-65ece1e.txt) | | **2,930 violations of gate 10**; void | | | | 1,622 |
| [Long tail, 1,000](../runs/long-tail-1000-65ece1e.txt) | | **gates 1, 6 and 10**; void | | | **never** | 15,453 |

![Lanternfall's joins on 1,000 machines](../runs/lanternfall-1000-65ece1e.svg)

![Avalanche's joins on 1,000 machines](../runs/avalanche-1000-65ece1e.svg)

- Lanternfall missed seven budgets. Its two faults were kills, and no power was cut.
- In the run with CUBIC and no loss, one clients' machine was near its limit. With BBR and loss, joins took up to 10 s after
  the switch. That was not traced, but at this packet size a tunnel carries only a few hundred Mbit/s.
- Fan-out had 40 machines of four cores for homes and 70 for clients, the busiest at 87%. Its tail lag p99 was 24 s.
- On 90 machines, the long tail's clients lacked a socket 86,281 times after the largest home died.
- On 1,000, the lab swamped the retiring server. 129 tails stopped, and 24,884 commits were reported missing. The examples
  are all in that server's groups, which could not be read. Its disks were not kept, so a loss is neither shown nor ruled out.

## What would break first at ten times the size

This is reckoned from the runs on 48 and 1,000 machines, for 4,000 servers and a group with ten times the
members, traffic and history. None of it was run.

1. **The packets of the authority's three replicas.** They broke at this size already. Every replica of every
   home follows the authority itself, so each tick costs a packet and its acknowledgement for each of them.
   With 12,000, and one replica down, that is 240,000 packets a second on each of the others at a tick of 50 ms.
   At 400 ms it is 30,000, but 20,000 commits a second, each a request and an answer, add at least 20,000 more,
   and up to twice that with acknowledgements. The tunnels carried 90,000. Bytes would go before that: ten times the
   commits to ten times the homes is up to a hundred times the 800 Mbit/s that was seen at the peak. One group is never
   spread over more than three replicas, so this needs a new design. A home could follow once for its three
   replicas, and homes could relay for each other, since frames are signed.
2. **Users who go around their homes.** In an outage each costs the authority three handshakes. At this size
   that nearly fills a link [by itself](full-links.md#left), and ten times as many would pass the 200,000
   connections that a replica takes.
3. **The handoff's copy.** It took 382 s of its 400. At that rate 500 million commits take over an hour, and at the
   410,000 a second since reached on one machine, twenty minutes. The rush would be over before the switch, and each
   of six replicas would need 110 GB.
4. **The largest homes.** The largest, with 8% of the users, used about 2 cores over three replicas. In `fanout.toml`
   the homes fell seconds behind at five million deliveries a second, and Lanternfall peaked at 2.6 million.
5. **Connections between servers.** Small groups tie almost every home to almost every authority. A first
   connection is the likely reason that calm joins missed their 350 ms, and with a hundred times the pairs more
   joins would pay for one. A server keeps at most 8,192 outgoing connections, and there would be 12,000 replicas.

Memory would come later: no authority's replica passed 1.5 GiB, even while it was down.

## Runs on 48 machines, before trunks

These are of builds up to commit `e2615a7`. The machines were AMD EPYC virtual machines with 4 GiB a core, and 6 or 8 cores unless a run says otherwise.
Their traffic went through user-space tunnels, which cost up to two cores a machine and added 3 to 4 ms to a
round trip. Their speed varies, by up to a factor of two between machines. Each figure is from one run of a
release build. Misses are in bold.

### Lanternfall

`lanternfall.toml` ran unchanged on 48 machines with 322 cores, as 1,168 server processes. The two
authorities' replicas had six, the other servers 27 and the clients 15. Round trips were 80 ms between the
sites, with 5 ms of jitter, and 4 ms within each (also between replicas, where the scenario has 2). All
twelve gates held, over 1,866,205 checks of saved commits, with 29 ms of clock skew. The records took 59.1
MiB.

![Join latency over the run](../runs/lanternfall-48.svg)

| Budget | Limit | Measured |
|---|---|---|
| `attempts_per_join` | 2 | 1.0 |
| `commit_p99_ms` | 200 | 180 |
| `handoff_done_s` | 400 | 382 |
| `join_p99_disturbed_ms` | 1,000 | 373 |
| `join_p99_switch_ms` | 600 | 376 |
| `reconnect_p99_ms` | 1,000 | 193 |
| `recover_s` | 10 | 6.7 |
| `setup_s` | 600 | 167 |
| `tail_lag_p99_ms` | 250 | 101 |
| `write_gap_ms` | 700 | 389 |
| `join_p99_calm_ms` | 350 | **358** |

The switch figure rests on 42 joins. The rush as a whole had a p99 of 202 ms, and joins to the small groups
392 ms: those often need a first connection between two servers. The switch came seven minutes in, when the
rush had slowed to about 20 joins a second.

The handoff moved 50 million commits in 382 s, about 131,000 a second, and paused writes for 242 ms. No
replica's memory passed 857 MiB, and a commit took 133 bytes of disk beyond its message. The busiest server
process was replica 2 of server:5, at 1.6 cores.

Give the other servers a core for every six replicas or fewer. At sixteen, commit `5538752` was overloaded from
the start and had not recovered four minutes after the drain. Later builds
[recover from starvation on one machine](overload.md#homes-that-are-short-of-processor-time).

### Fan-out

`fanout.toml` ran unchanged on 48 machines: six for the two authorities' replicas, 11 for the homes and 31
for clients. Every gate that it exercises held (it has no pagers), over 299,024 checks of saved commits and
at up to 6.3 million deliveries a second. The handoff took 10.5 s and paused writes for 52 ms.

| Budget | Limit | Measured |
|---|---|---|
| `reconnect_p99_ms` | 10,000 | 5,517 |
| `tail_lag_p99_ms` | 250 | **8,308** |
| `commit_p99_ms` | 50 | **4,846** |
| `join_p99_calm_ms` | 100 | **8,110** |
| `join_p99_disturbed_ms` | 1,000 | **5,949** |
| `recover_s` | 15 | **84** |

The busiest server process was a replica of the new authority, at 1.8 cores and 1,018 MiB (a fellow peaked
at 1,204 MiB). On each of four home machines sampled, 38 to 46% of the cores were idle while the tunnel's
single thread was at 99 or 100%. That points to the network, but no run on a faster one has confirmed it.

The next table is the same scenario for 20 s, with no handoff or fault, joiners who leave at once, and only
the large group's members online. Homes had 18 machines and clients 27.

| Open tails | Authority, cores of all three replicas | Homes, cores | Homes, MiB | Deliveries a second | Tail lag p99, ms |
|---|---|---|---|---|---|
| 1,000 | 3.5 | 3.1 | 2,679 | 55,000 | 54 |
| 10,000 | 3.9 | 7.6 | 3,153 | 548,000 | 151 |
| 100,000 | 4.4 | 24.1 | 7,232 | 5,046,000 | **5,833** |

A hundred times the tails cost the authority a quarter more. Each tail costs its home 47 KiB, going by the
homes' peak resident memory, and without the kernel's socket buffers.

### Stampede and ceiling

Both ran on the same 48 machines, with each authority replica pinned to two cores. `stampede.toml` held
every gate in all three runs.

| | Budget | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| The 25,000 joins, p99 in ms | | 430 | 159 | 370 |
| `join_p99_switch_ms` (joins) | 250 | 69 (117) | 48 (117) | **283** (441) |
| `handoff_done_s` | 5 | **8.6** | **9.6** | **8.0** |
| `write_gap_ms` | 100 | 51 | 61 | 54 |
| `join_p99_calm_ms` | 50 | **271** | **76** | **207** |
| `commit_p99_ms` | 25 | **116** | **54** | **163** |
| `tail_lag_p99_ms` | 100 | 97 | 70 | **111** |

The copy was slow enough that the switch came after the rush had ended, so the switch figures do not show a
switch at full load. `attempts_per_join` and `recover_s` were met.

`ceiling.toml` offers 10,000 joins a second, and **failed gate 10**: only 1,437 a second finished, at 58
requests for each join offered. The run was also void, since waiting clients used up the generator's sockets.
A copy that offers 3,500 a second held every gate, with a p99 of 166 ms for joins and **162 ms** for commits.

### Power cuts

`power-cut.toml` ran on four machines of four cores. A cut killed the machine's programs and dropped its
unsynced writes, as a marker file showed each time. In four minutes it struck the leader three times, a
follower six times and all three replicas six times. No gate was violated: all of about 508,000 acknowledged
commits were in place, and all 9,492 joins finished, the slowest in 4.8 s. The one client machine ran 169 ms
late at p99, so the run is void as a measure of speed.
