# A check from outside

The tests, the simulation and the lab were all written with the server's code in view, so they could
share its mistakes. `checks/` was written from the manual and the TypeScript client's interface,
without reading the Rust. The guides were followed word for word in the same way.

## How it judges

The owner reads every stream at the end, and a fold written from the protocol's table gives the state
at each position. A commit cannot be older than its first submission, or newer than its first sighting
by any client. That bounds the states that each request can have met, and every answer or refusal must
fit one of them.

What a client hands over is not enough, because it works around a false or stale answer in silence. So:

- every message carries a unique mark, which is sought in each response's raw bytes and on every disk;
- every failed verification is noted, even if another route then succeeds;
- three readers each ask one replica only.

Each rule is also run on a doctored copy of the record, and must fail there.

## The first round

It had 22 rules. Six runs (seeds 2 to 7, 60 to 180 s of faults each) on four cores of a busy machine, over three
builds. They had 260 completed handoffs, 84 kills or pauses of the home, and 396 faults of an
authority, 130 of them while a handoff was ordered and not yet answered:

| Fault | Times |
|---|---|
| One replica killed; drained; paused | 43; 42; 42 |
| One replica wiped; rolled back; a file cut off or a bit flipped | 44; 40; 41 |
| One wiped, while one is behind and the only other copy is paused | 40 |
| All three killed; paused | 68; 36 |

| Promise | Cases | Broken |
|---|---|---|
| Saved: receipts, repeats, refusals | 61,685 | 0 |
| Whole: folds, heads, pages, tails, withheld slots, retention | 362,100 | 0 |
| Private: floors, raw bytes, hidden and absent circles | 276,729 | 0 |
| Erasure: responses and disks | 128,476 | 0 |
| One history | 240,486 | 0 |

No answer failed verification, no process crashed, and every audit passed.

### What it found

- A home, and the members who used one, kept an authority's old addresses, and lost the group when the
  third replica had moved. The guide said otherwise. It is mended, and the same steps now pass.
- More than ten requests at once made the TypeScript client print Node's warning of a leak. Mended.
- Five commands in the guides failed as written: `server show` without `--config`, `key show` before
  there is a key, `unban` by name, `--keys-open` without a value, and completions into a missing directory.

### Wrong guesses

- The first run reported 1,227 live messages missing from disk. The checker had taken their padding
  for part of the mark.
- Strikes at a random moment mostly missed handoffs, which take tens of milliseconds, and none was ever
  abandoned. Now most strikes wait until `/status` shows the handoff, and some outlast its limits.
- Three handoffs were abandoned in one run, and only two left a notice. A trial by hand showed that one
  which ends at the offer leaves none. That fits the promise, which is about copies.

## The second round

Snapshots, admission, copies, tails' wakes and the bulk reads all changed after the first round. The
promises were listed afresh from the manual and compared with the rules, and 19 rules were missing. The
groups were also too small: a few thousand commits and some dozens of members never make a copy, an export
or a roster come in many parts. This time some of the Rust was read, to size the load. What the rules
expect is still the manual's.

- A third group goes through the same faults and handoffs. It starts with 41,000 commits in 13 streams
  and 7,800 members, and keeps changing while the command line exports it and lists its roster.
- A server of its own gets 1,600 joins at one replica while the other two are paused. A third of the
  joiners leave at their first `Busy`. It also has a member of 900 circles with the largest settings, and
  is restored whole from a backup.
- The raw bytes are split into frames, so a `Stopped` or a missing heartbeat shows even if the client copes.

Six runs of commit `5538752` (seeds 111 to 116, 60 s of faults each) had 129 completed handoffs, 43 kills
or pauses of the home, and 135 faults of an authority, 45 of them in a handoff. The 22 old rules held in
617,791 cases. The new ones:

| Promise | Rules | Cases | Broken |
|---|---|---|---|
| A first screen is the newest readable slots | `screensAreTheNewest` | 374 | 0 |
| A snapshot has the latest seal, but no circle's for a newcomer | `sealsComeWhenDue` | 32,269 | 0 |
| Bans are the fold | `bansAreTheFold` | 243 | 0 |
| A tail that skips drops no message, and reaches the head | `skimsMissNoMessage` | 10,321 | 0 |
| Only someone who was removed is told so | `removalsAreTrue` | 616 | 0 |
| Idle tails beat, and a commit does not wait for a beat | `idleTailsBeat`, `tailsWakeAtOnce` | 523; 285 | 0 |
| An export has no gap, has every receipt, and withholds just what is purged | `exports…` | 520; 3,037,244; 385,013 | 0 |
| A roster read in parts is that of one head | `largeRostersAreOfOneMoment` | 310 | 0 |
| Circles write nothing to the group-wide stream | `circlesLeaveNoTrace` | 6,121 | 0 |
| Each tenure was ordered, and seals and notices name the target | `handoffsAreOrderedAndNamed` | 493 | 0 |
| One old disk stops no group; a restore stops only the group that it set back | `noGroupIsStopped`, `restoredGroupsStop` | 1,534; 120 | 0 |
| `Busy` means that nothing was done, and those who wait get in once | `busyMeansNothingWasDone`, `thoseWhoWaitGetInOnce` | 1,488; 8,112 | 0 |
| A full snapshot is within 12 MiB and keeps the oldest, and the rest can be read | `fullSnapshotsKeepTheOldest` | 5,406 | 0 |
| Dead invites admit nobody, and only the named home may read | `closedDoorsStayClosed` | 42 | 0 |

Three more runs, of commit `c869595` (seeds 131 to 133), had 79 handoffs, 23 faults of the home and 81 of an
authority. All 41 rules held, as did one more upgrade (seed 241).

The clients' wait for a slow page changed after that. The check ran again on `dcf1163`, with seeds 141 to 143,
and every rule held.

### Upgrades

With `--upgrade-from`, a build of `ad44c66` writes 97,000 commits and hands them on once. All six replicas
are killed during a second handoff, and the new build starts on the same directories. The target starts
first, so what it has of the copy can only come from its own disk. In nine runs (seeds 212 to 214 and 221
to 226) it was killed at 2,082 to 87,190 commits, with 6 to 40 MiB of log files. Each time it had them all
again, the handoff finished, and the exports, rosters and audits were whole. They still were after a refill
and one more handoff.

### Wrong guesses

- Seeds 212 to 214 first reported that the copy had shrunk, from about 15,000 commits to 3,000 to 5,000.
  The check had read the count as soon as `/health` said 200, and a replica says that while it is still
  applying its log. With the source down, the count came back within 455 ms in every run. The check now waits for it.
- A kill at a random time after the order came, on a busy machine, before any commit had been copied. It
  now waits for a number of commits that the seed draws.

### A starved machine

Seeds 121 to 123 and upgrade 231, on `7004c20`, ran together while other work took the machine's load average to
about 700. The three fault runs stalled for the same 45 s, in which a lone home took over 30 s to start, and
they recovered together. Seed 121 failed, because a server did not serve within 30 s of a restart. No other rule broke.
The same seeds then passed on the same build, so the stall is put down to the machine, which was not proven.
It showed two faults of the check, both mended: a run too thin to doctor (122) ended the report, and an upgrade
passed though its kill had met no copy (231). Both now fail by name.

## The third round

It followed the changes for starved machines and full links. Five runs (seeds 300 and 302 to 305, 60 or 120 s
of faults) had 130 completed handoffs, 45 faults of the home, and 132 of an authority, 44 of them in a handoff.
Three ran on `a5f8eb9`, and 304 and 305 with the fixes below. Every rule held, in 5.8 million cases. So did two
upgrades from `e99eaf7` (seeds 301 and 306). Two rules for `Crowded` are new, and had 54 cases in seeds 303 to 305.

The changed code was also read, and each suspicion was tried on simulated time. These were mended:

| Fault | Shown by |
|---|---|
| With round trips of about 95 ms or more between replicas, votes could split for ever | No leader 60 s after a kill, and up to 239 terms |
| A replica that had never made a quick call never stretched its waits | At a round trip of 240 ms, a leader refused callers for good |
| A home could use up a time limit of 8 s or less | A join failed, though the authority was well |
| One request that kept failing slowed the retries of the others | A write waited over 1 s after one `Busy` |
| A long handoff made a home call the authority crowded | A stranger got `Busy` |
| Under a wall clock that stood still, a tail beat too often | Over once a second, and as often as the group's id happened to give |

A failover 1 s after a pause or a partition, or 4 s after one slow link, still took under 500 ms, and the log
rested again.

One finding was left for later. A group's streams beat together, so a member's own beat came later if many
hidden circles had readers. With 0, 30 and 300 of them it was 5.3, 5.4 and 6.2 ms late at the median, and 6.8,
10.1 and 19.2 ms at the 90th percentile. That is one run on a busy machine, with 63 beats each.

## The fourth round

| Build | Seeds, 60 s of faults each | Handoffs | Faults of the home; of an authority; of those, in a handoff | Cases of 48 rules | Upgrade from `e99eaf7` | Broken |
|---|---|---|---|---|---|---|
| `436be78` | 400 to 403 | 75 | 24; 75; 25 | 3,198,143 | Seed 404 | 0 |
| `51368fd` | 405, 406 | 33 | 14; 33; 11 | 1,247,359 | Seed 407 | 0 |

The simulation's seeds 2000 to 3999 passed on both builds.

### What a beat's lateness tells

Streams now beat at six moments that all groups share. That was not enough. A reader of two or more streams is
woken after a wait of 0.4 ms for each reader who waits with them, until 3 ms pass with no batch, and each group
kept a wait of its own. So an outsider with one circle could tell whether 300 readers of hidden circles were in
their group or in another: of two beats, one from each case, their own group's was the later nine times in ten.
All groups of a replica now share the wait, and it is five times in ten. The price is that such a reader in a
quiet group waits with those of a busy one, for 20 ms at most. That was not measured under load.

These are release builds over TLS on loopback, on 12 cores that also ran the check and the compiler. Two groups
shared a log and a moment, and took turns to have 300 hidden circles followed. Each had as many readers online
in all three cases, all at the outsiders' replica. The cases alternated, for five turns of 18 s each.
A cell is the median and the 90th percentile of 60 beats, in ms after the moment.

| Build | Readers of the 300 | The outsider | None followed | In their own group | In the other |
|---|---|---|---|---|---|
| `436be78` | 300 | No circle | 6.2 / 17.1 | 4.4 / 10.9 | 5.1 / 12.7 |
| `436be78` | 300 | One circle; the group-wide beat | 9.2 / 17.5 | 11.2 / 20.9 | 6.7 / 15.6 |
| `436be78` | 300 | One circle; its beat | 5.1 / 6.2 | 8.5 / 11.5 | 5.3 / 9.0 |
| `436be78` | 1 | One circle; its beat | 4.9 / 9.5 | 5.1 / 12.2 | 5.7 / 13.9 |
| `51368fd` | 300 | No circle | 4.6 / 13.9 | 3.7 / 11.8 | 4.0 / 12.2 |
| `51368fd` | 300 | One circle; the group-wide beat | 5.9 / 16.2 | 8.8 / 15.1 | 8.6 / 13.4 |
| `51368fd` | 300 | One circle; its beat | 4.9 / 7.9 | 7.9 / 11.9 | 8.1 / 12.7 |
| `51368fd` | 1 | One circle; its beat | 4.9 / 9.2 | 5.4 / 12.1 | 5.3 / 12.2 |

### Findings

Mended since the third round:

- A beat's lateness counted a group's hidden circles (`95af6ab` and `51368fd`).
- In TypeScript, one request that kept failing slowed the retries of the others (`436be78`).
- The TypeScript client did not send `Crowded`, and its direct tails did not return to the home (`c73218d`, `4cdbf22`).

Four were left open, two from the third round and two from reading. The fifth round judges them.

Not measured: beats through a home, and the lateness of commits, which share the same wait.

## The fifth round

| Build | Seeds, 60 s of faults each | Handoffs | Faults of the home; of an authority; of those, in a handoff | Cases of 48 rules | Upgrade from `e99eaf7` | Broken |
|---|---|---|---|---|---|---|
| `e031363` | 500 to 502 | 48 | 20; 54; 18 | 2,454,024 | Seed 503 | 0 |

Each seed ran once. The upgrade's kill met a copy of 73,820 commits, and the target had them all again.
The simulation was not run. `51368fd` was read, and no fault was found in it.

### The four findings

| Finding | At `e031363` |
|---|---|
| An idle log forgets the round trip. At 300 or 500 ms it went through 22 terms in two idle minutes. | Not mended, and not tried again. It is a [stated limit](../../docs/operating.md): from 300 ms idle logs keep electing. |
| A home's fresh links go by the delays of all servers, so one slow server slowed its failover at another. | Mended for one slow server. For two it is a stated limit, which is worded too narrowly. |
| A link remembers only its latest refusal, whichever call met it. | Mended for pages, and a quick refusal no longer hides a slow one. Open for handoffs. |
| A direct TypeScript tail adds no random spread to the end of the home's rest. | Open, and now shown. The manual does not state it. |

**A home's failover.** This is a write that meets a paused replica, through a home, on simulated time:

| Another server is slow | One late answer, 6 s before | The write took |
|---|---|---|
| Yes | None | 0.37 s |
| No | 0.26 s, from the paused replica's server or from a third | 0.36 s |
| Yes | 0.52 s, from a third server | 1.77 s |
| Yes | 0.52 s, from the paused replica's own server | 1.76 s |

One answer that takes over 250 ms makes a server count as slow for 10 s, and it is then given the average of all
servers. The [limit](../../docs/promises.md#where-the-promises-end) spoke of two slow servers and a replica of a third.
But a single late answer is enough to make the second, and the replica may be that server's own. By reading,
a handoff that the home passes on counts as such an answer too.

**A handoff's refusal.** This is from reading only. A link now notes late refusals of the live lane alone, but
a handoff's order travels in that lane. If one is refused late while another live call on the same link is under
way, and that call fails too, the home calls the authority crowded for 5 s.

**TypeScript tails can come back in step.** A tail's own time is spread over 30 to 60 s. But a client's first request
after the home's rest tries the home, and if it is still down, begins another 30 s. For busy clients that ends just
after 60 s, which is later than any tail's own time. In one run against real servers, the clients' transport
cut 120 of them off from their home at one moment. Each case is 20 clients:

| The home was out for | A request about every | Tails came back, in s after the cut |
|---|---|---|
| 10 s | Never; 1 s; 10 s | 31 to 60, spread in each |
| 40 s | Never | 13 from 41 to 58, and 7 from 99 to 123 |
| 40 s | 10 s | 14 from 60 to 68, and 6 from 50 to 126 |
| 40 s | 1 s | 18 from 60.0 to 61.5, and 2 at 119 and 144 |

So it takes an outage of over 30 s, and clients that keep making requests. They are then spread only by the gaps
between their requests. Every tail came back. What such a burst costs a home with many users was not measured.

## The sixth round

| Build | Seeds, 60 s of faults each | Handoffs | Faults of the home; of an authority; of those, in a handoff | Cases of 48 rules | Upgrade from `e99eaf7` | Broken |
|---|---|---|---|---|---|---|
| `4cf3c98` | 600 to 602 | 69 | 19; 69; 23 | 2,153,729 | Seed 603 | 0 |

Each seed ran once. The upgrade's kill met a copy of 21,027 commits, and the target had at least as many again.
The simulation was not run. The fifth round's three findings are closed, and idle logs' elections remain a stated limit.

**A handoff's refusal** (`1865b73`). The order has a link of its own, which shares no delay or refusal with other calls.
On simulated time, an order through a home completed. Another was refused after 1.9 s, and the home did not call the
authority crowded. The case with a second call under way is judged by reading only, and the change added no test of it.

**The limit's wording** now fits the code and the fifth round's trials. Its "250 ms late" means that the answer took
250 ms. By reading, a call that meets two silent replicas counts as such an answer too.

**TypeScript tails** (`4cf3c98`) no longer come back in step. This is one more run of the same trial, in which all 120 came back:

| The home was out for | A request about every | Tails came back, in s after the cut |
|---|---|---|
| 10 s | Never; 1 s; 10 s | 30 to 60, spread in each |
| 40 s | Never | 12 from 42 to 60, and 8 from 96 to 152 |
| 40 s | 10 s | 14 from 51 to 95, and 6 from 106 to 148 |
| 40 s | 1 s | All 20 from 62 to 91, and at most 3 in any 1.5 s, where there had been 18 |

The test that changed with it is as strict as before. It still pins the return to a window of 10 s, and has one more
step at which the tail must stay. It fails with the old code, with the rest ignored, and with twice the spread.

Three small things are open:

- That test fixes the random number, so it also passes with a constant 15 s in place of the spread.
- The manual does not say that a TypeScript tail may wait up to 30 s more after the home's rest.
- By reading, an order no longer makes a home refresh the authority's addresses, or note that they fail. That
  matters only if they are stale, the owner cannot go direct, and no other request reaches that authority through the home.

The manual now says so, and an order refreshes the addresses again. That one line came after this round. Its author ran
the check on it, with seeds 700 and 701, and every rule held.

## The seventh round: dishonest servers

It followed trunks, format 2 and the mends of leaks and crashes. Until then every server in the check was honest.

### The authors' edits to the rules

Seven commits had changed `checks/`. All but one followed a change in the manual, or were stricter. That one let
`NotMember` pass for any write to an absent stream, so a server that told absent circles from hidden ones by that
refusal would have passed. The new rule `strangersLearnOfNoStream` ties it to the author's membership alone.

### How it lies

| Option | Why or why not |
|---|---|
| A lying transport inside the TypeScript client | It cannot reach the Rust client, or face an authority. |
| A whole home in TypeScript | Most of it would be honest code, written a second time. |
| A mock in front of a real home with the same key (chosen) | Both clients meet it over real TLS, and a lie is a few lines. With that key it also opens trunks. |

A former authority is the real program on disks copied before the handoff. Its tenure key is found by searching them.
The trunk's format is not in the manual, so it was taken from the Rust. The clients' routing and the authority's
admission were read to choose attacks. What the rules expect is the design's.

### Findings

| | Found at | What happened | Story | Mended by |
|---|---|---|---|---|
| 1 | `f39a19e` | A home that dripped an answer, a byte every 400 ms, kept both clients from going direct. Dripping a spot check's answer held a tail too. | `stalls`, `stalledTails`, and their `shell` twins | `2ce3bcb` |
| 2 | `f39a19e` | A home landed a handoff after the owner had been told that it failed, by passing on its copy of the order. | `orders` | An order names its attempt |
| 3 | `5400eed` | The Rust client ignored a link's tenure once it had any chain. So a new link left a member with the former authority, and `join` exited 0. | `formerAuthority` | `1f628bb` |
| 4 | `5400eed` | With a receipt from beyond a seal, the TypeScript client threw `Forked` at the true authority for good. | The same | `35a7068` |
| 5 | `5400eed` | A member who was away can get a former authority's receipt for a write that is not saved. The manual's limit named only newcomers. | The same | Still so, and now [stated](../../docs/promises.md#where-the-promises-end). A command also asks a second source. |
| 6 | `5400eed` | A home used up its user's share of pages and large snapshots with old asks whose answers it never read. Direct requests got `Busy`. | `smothering` | `816a451` |
| 7 | `573842b` | With no liar: a Rust join failed if the snapshot came over 2 s after the home's chain. | `shellStalls` | `5498645` |
| 8 | `5036d75` | A former authority that was also the home stalled the TypeScript client twice over, so no other hint was asked in time. | `sulking` | `3b057d6` |

Each was run again after its mend. No run showed a leak, a lost commit or a crash, and no home made a client accept anything false.

### Runs

These are debug builds, on 32 cores that other work kept at a load average of 30 to 90. Each seed ran once.

| Build | Part, seed | Size | Rules; cases | Broken |
|---|---|---|---|---|
| `7c77206` | `stories`, 30 | All 18 | 9; 888 | 0 |
| `7c77206` | `siege`, 31 | 120 s, 56 handoffs, 98 faults, 308 tricks | 28; 486,006 | 0 |
| `7c77206` | `faults`, 32 | 60 s, 18 handoffs, 26 faults | 49; 1,043,091 | 0 |
| `7c77206` | Upgrade from `c44e03b`, 33 | 1,500 messages, killed 512 commits into a copy | 3; 54 | 0 |
| `ffea62c` | `stories`, 40 | The 15 that take under a minute | 8; 854 | 0 |
| `ffea62c` | `siege`, 41 | 30 s, 12 handoffs, 21 faults | 28 | 0 |

Earlier builds passed sieges 1, 2 and 14, faults 5 and 21, and upgrades 3 and 22. Under greed, others' slowest write
took 0.9 s, and a replica held 129 MiB at most. The stories of `npm test` took 27 s on two cores.

Each new rule fails on its doctored record. Three faults were also planted in the product, and taken out again:

| Planted | Seen by |
|---|---|
| The authority does not check a reader's home | `prying`, `formerAuthority`, and the siege's `lootIsItsMembersOwn` |
| A home does not check an ask's secret | `formerAuthority`: it read an old circle and a new one |
| The TypeScript client does not check what a page withholds | `falseAnswers`: purged text was shown |

### Wrong guesses

- A join failed once with "no server is known", at a load average of 200. It looked like the machine. It was the
  seventh finding, which a slow answer then showed every time.
- Some lies met no client, which had given up on a busy mock and gone direct. A case now counts only if the mock sent
  something other than the truth.
- The first siege put one member in a circle in 40 s, since lies and long stalls took all of its users' time. Its
  faults are now the brief ones, and each such user has a twin that goes direct.
- The command line seemed to miss two commits of a circle that its user had just entered. They lay before the user's
  acceptance, and nothing promises a tail those. The story now expects the circle from there on.
- Once the command line asked a second source, some of its users in `sulking` never called the former authority. Such a
  case is now left out, unless it fails.
- The owner, whose reading is the truth, once found the former authority through a link's hints. It now asks only the true one.

## The eighth round: what signatures bind, thin answers and one crossing

It followed wire version 3. The promises were listed afresh from the design and the manual, and these had no rule:

| Promise | Story or part | Seen to fail with this taken out of the product |
|---|---|---|
| Nothing that a relay can alter earns a refusal or is accepted | `everyField`, `shellEveryField`: about 375 changes each, one field at a time | The unsigned answer to a spoilt signature |
| A stream is excused only up to its removal | `swallowedRenew` and its twin | That comparison, in each client |
| An ask is bound to one tenure's record, and a rival moves nobody | `keptOrder`, with a real server as the rival | The check of the record |
| A dead release locks nobody out | `twoReleases` | Not tried |
| A seal excuses a head only on the tree that it names | `rebuiltPast` | That proof, in each client |
| Early streams, thin answers and a trunk's table show no more than members read | `thinPrying` | The check before each early batch |
| What a home keeps obeys floors, kicks and purges, at three replicas and over two handoffs | `keptHistory` | The three guards against purged text, together |
| A release on a promise strands no group and loses nothing | `switch` | Sending the remainder again |

The home, the trunk, the tails, the Rust client's router and blame, and the dealing and gathering of pieces were then read.

### Findings

| | Found at | What happened | How | Test |
|---|---|---|---|---|
| 1 | `a98ef50` | A former authority could time a circle's commits. It kept an open unanswered over its handoff, and then sent a thin answer that left out a slot yet to come. The home waited for that, and asked again when it came. | Read | `late_answers` |
| 2 | `a98ef50` | For a sibling that lagged, a home told a former authority or a rival how far the true streams had got. | Read | The same |
| 3 | `a98ef50` | A batch that came twice put the text that it purges back into a home's screen. No reader was shown it. | Read | In `screens.rs` |
| 4 | `a98ef50` | Each status from a lying home ended the search for another authority. | `sulking`, `stalls` | `a_home_that_talks_during_a_search` |
| 5 | `b339184` | A frame just after a probe had begun earned the request time, so the probe was dropped, and the next was a minute off. | `stalls`: 22 of 240 acts before, and none after | `a_home_that_talks_during_a_probe` |
| 6 | `b339184` | A home that fell silent and then spoke did the same. | Read | `a_home_that_breaks_its_silence_during_a_probe` |

All are mended. The first two are one kind: a home's memory is by group, and a request is to one tenure. A feed now flows from a
tenure, and one that is over is told nothing. The last three are another: a liar's own bytes undid the doubt about it.
No run showed a lost commit, a fork between honest servers, a crash, or a client that took something false.

### Runs

Release builds, on 32 cores that other work kept at a load average of 20 to 300. A seed ran again only after the check itself had changed.

| Build | Part, seed | Size | Rules; cases | Broken |
|---|---|---|---|---|
| `a98ef50` | `faults`, 8101; `siege`, 8103 | 60 s and 15 handoffs each | 49; 28 | 0 |
| `a98ef50` | Upgrade from `65ece1e`, 8104 | Killed 576 commits into a copy | 3; 54 | 0 |
| `a98ef50` | `stories`, 8102 and 8112 | 18 and 9 stories | 9 | 10 acts missed their limit, and one order hung (mended in `408b009`) |
| `8d15566` | `stories`, 8302 | All 27 | 12; 2,665 | 3 acts missed their limit |
| `7996267` | `faults`, 8503; `siege`, 8504 | 60 s each; 17 and 24 handoffs | 49; 534,171 and 28; 108,298 | 0 |
| `7996267` | `switch`, 8501 and 8502 | 120 s each, 69 handoffs | 33; 287,516 | 0 |
| `b339184` | `switch`, 8601 and 8603 | 120 s each, 44 faults after a release on a promise alone | 33; 405,766 | 0, but no disk was full |
| `b339184` | `stories`, 8602 | All 27 | 12; 2,667 | 1 act missed its limit (finding 5) |
| `0148665` | `stories`, 8901 | All 27 | 12; 2,661 | 0 |
| `0148665` | `faults`, 8902; `siege`, 8903 | 60 s each; 20 and 28 handoffs | 49; 785,462 and 28; 284,276 | 0 |
| `0148665` | Upgrade from `65ece1e`, 8905 | Killed 425 commits into a copy | 3; 54 | 0 |
| `0148665` | `switch`, 8904, 8906 and 8907 | 60 s each | 33; 275,764 | 0, once its volumes were large enough |
| `045d712` | `stories`, 9457; `siege`, 9455; `switch`, 9456; the upgrade | Side by side, beside a sweep | 2,663; 250,315; 93,192; 54 cases | 0 |
| `045d712` | `faults`, 9456 | The same | 935,425 cases | 0. It exited with 1, since no request got `Busy` and that rule was not tried. |

The stories of `npm test` took 29 s on two cores.

One siege of an earlier build, seed 3 for 30 s, broke `tailsHaveNoGaps`: a user had gone back to the lying home, whose tail was silent when the
run ended. The rule was wrong. The liar goes on to the end, and a muted tail looks idle until a spot check, so no client can meet 2 s. The way back
was no fault either: only a proven lie or a failed check earns ten minutes, and a client returns sooner if the authority is out of reach. The liar's own users
now get what is promised to them, 21 s with their settings. The other sessions of the library are closed before that wait.

That siege then passed the rule, on an overloaded machine, and failed `noLiesOrCrashes` once. The liar had said `Full`, and a request of the TypeScript client
ended with that unsigned word as its error. By reading, the direct way had brought no answer in time. The [ninth round](#three-earlier-findings) has what became of that.

### Wrong guesses

- The first missed limits came at a load average of 300, and were put down to a tight budget of time. They were findings 4 and 5.
  Sixteen copies of the one trick, with the router's decisions logged, showed the fifth in half a minute.
- The first runs of `switch` filled no disk. Each replica counts 128 MiB that its own files hold as room. A rule now asks the server.
  It failed in seeds 8701, 8904 and 8906: a full replica gives that room up, and three on one volume then had room again. In one of
  them a replica that was left with less than the others sat out for 30 s, as documented, while the group was served. The reserve is now larger than all three spares.
- They also seldom met a release on a promise. The source does not freeze while three passes are unanswered, and a refusal makes it wait.
  The target is now paused in the notice's last 45 ms, and the load refuses nothing around most switches.
- In seeds 8401 to 8403 three paused replicas died of `SIGHUP`, each time in the second in which the shell that had started the run ended.
  Those runs are void.
- Siege 8103 at first had no case to doctor for one rule, whose doctor looked for a kick in one stream only. The same record then passed.
- The upgrade could start only from a build that puts members in circles unasked.

## The ninth round: hidden heads, and the work on speed

The promises were listed again from the README, the manual and the design. These had no rule, or none that was sure to be tried:

| Promise | Now | Seen to fail with this taken out of the TypeScript client |
|---|---|---|
| A held head fixes all that lies before it | `rebuiltPast` grafts the true id on a false tree | The check of its header |
| A head outlives a removal that the authority has only signed | `rebuiltPast` signs a snapshot of no stream, and then shows another past | Keeping the head as a receipt |
| Direct users get in within 5 s of strangers' leaving | `strangers` | Not tried |
| `Busy` means that nothing was done | The flood's pause lasts until a sender is refused, for up to 8.5 s. By reading, 1.5 s could end before 4,096 signatures were checked. | |
| A hidden circle looks absent | Each honest member reads and writes both once the faults are over | |

A member who was falsely removed keeps the false head that they were shown, beside the true one. So they refuse both pasts from then on.

### What was read

| Change | What was sought | Found |
|---|---|---|
| A follower commits by its own disk and its leader's | A leader that returns empty after its report; a report from another term; a read behind a follower's receipt | Nothing |
| A follower is sent none of its own commands | Two batches under one name | Nothing |
| Reads at a home share blocks, and the authority leaves them blank | A block below a floor or under a purge; a refused reader or a former authority who learns from the wait | Nothing |
| A gap's pages are read at once, under the snapshot's head | Anything that only the answer's own head vouches for | **A purge**, below |
| The new decoder | A second encoding of any value | Nothing |
| A browser's Ed25519 | A yes that ZIP-215 would not give | Nothing. It relies on the browser to refuse an `s` past the group's order. Only Chromium is tested. |
| `Seal`, and the header in `Inclusion` | Bytes from below a floor | A seal's entry, which the manual lists |
| A copy from three replicas, with parity, and runs that follow each other into the log | A slot whose signature nobody checks; a run out of order | Nothing |
| The eighth round's mends | The same faults in the new path of pages | They are right, and that path asks `is_past` too. |

### Findings

| | What happened | How | Test |
|---|---|---|---|
| 1 | The Rust client dropped the head of a gap's page, although a purge past the snapshot is proven only under that head. A reader does not check a moderator's right to purge. So an authority could withhold any message of a gap behind a purge on a branch of one commit, which the tail never met. The head is now kept as a receipt whenever the page names such a purge. TypeScript always kept it. | Read | `false_purges`, which failed before |
| 2 | `switch` read a line of the log that had gone, so it would have counted every release as one on a promise. | Read | [It now fails for that](changed-tests.md#a-second-reading-after-the-work-on-speed) |
| 3 | The ten lines on routing left out the wait that `Busy` adds, a home that keeps ending tails, and the return with nothing under way. They are still ten, and were compared with the Rust router line by line. TypeScript's is held to that by the vectors. | Read | |

### Three earlier findings

| Finding | Now |
|---|---|
| A run of receipts was checked only at its last | Mended. A receipt is dropped only if the next one's tree is computed from it. |
| A lying home's unsigned `Full` was a request's error | Mended where the authority was tried. A client that cannot find or call the authority still reports the home's word, and no data rests on it. |
| False heads of a circle that began after a handoff | **Open.** Snapshots fail until the user leaves the circle or drops their state. It takes a former authority that has fooled them first, and nothing false is shown, but it outlasts that limit. |

### Strangers

Three replicas have room for 112 callers each, and 224 strangers call each one. A quarter keep a bare socket, and the rest a call whose request never ends.
Each comes back 250 ms after it is closed. Six users of each client join with the default options, and begin again after a failure. A cell is
the slowest user of 12 runs on loopback, in ms after the strangers left. The machine's load average was 15 to 95.

| They began | TypeScript | The command line |
|---|---|---|
| As the strangers left | 519 | 957 |
| 2 s before | 936 | 438 |
| 6 s before | 4,015 | 1,162 |
| 15 s before | 4,102 | 928 |

In 15 of the 72 cases of the last three rows, all six had slipped in before. The command line gives up after 2 s with no connection, and so
begins afresh. TypeScript keeps trying, with pauses of up to 5 s, so **its bound is 5 s and one join**, and the rule can fail now and then by a little.

Three more runs hung between rounds, and were ended. The story had waited for its strangers' sessions to close, and by reading, one that Node destroys while it
connects may never say so. The 20 times that they had noted are not in the table. It now waits for none.

### Runs

Release builds without link-time optimization, mostly side by side, on 32 cores at a load average of 15 to 90. Each seed ran once.

| Build | Part, seed | Size | Rules; cases | Broken or untried |
|---|---|---|---|---|
| `79315f4` | `faults`, 10101; `siege`, 10102 | 60 s each; 21 and 29 handoffs | 49; 982,507 and 28; 294,558 | 0 |
| `79315f4` | `switch`, 10103 | 20 handoffs, 13 faults after a release on a promise alone | 33; 93,911 | 0 |
| `79315f4` | `stories`, 10104; upgrade from `65ece1e`, 10105 | All 28; killed 128 commits into a copy | 13; 2,730 and 3; 54 | 0 |
| `9aaa24d` | `faults`, 10302; `siege`, 10303 | 60 s each; 21 and 26 handoffs | 49; 819,859 and 28; 147,266 | 0 |
| `9aaa24d` | `switch`, 10304 | 15 handoffs, 7 faults after a release on a promise alone | 33; 48,211 | 0 |
| `9aaa24d` | `stories`, 10301; upgrade from `65ece1e`, 10305 | All 28; killed 128 commits into a copy | 13; 2,714 and 3; 54 | 0 |

## The tenth round: after the last mends

`7629e24` sends the seals again, and cuts a snapshot's gap short. [Both were read](changed-tests.md#the-last-mends), and nothing was found.
The four parts then ran side by side, once each, on a release build without link-time optimization and 32 shared cores. The upgrade was not repeated.

| Part, seed | Size | Rules; cases | Broken or untried |
|---|---|---|---|
| `stories`, 10401 | All 28. The slowest user was in 3,186 ms after the strangers left. | 13; 2,736 | 0 |
| `faults`, 10402; `siege`, 10403 | 60 s each; 21 and 28 handoffs | 49; 974,773 and 28; 239,855 | 0 |
| `switch`, 10404 | 17 handoffs, 9 faults after a release on a promise alone | 33; 93,375 | 0 |

## What it does not cover

| Promise | Why not |
|---|---|
| Safety under partitions, failed and lost writes, and wrong clocks | It only signals processes and edits their files. A power cut is bytes added to a log, and a full disk is one inside its reserve. |
| Replies in pieces, and copies in fragments, from a dishonest peer or on a slow link | The mock asks for no pieces, and loopback has no backlog. That code was only read. |
| A false fold, or a false copy, is caught; evidence holds | The present authority only rebuilds the past, grafts a head and fakes a removal. It raises no floor and invents no purge, and no evidence is checked. |
| An honest home withstands forged frames on a trunk | Its former authority forks, but sends only what the real program does. |
| Greed at full size; slow names; few open files | Its greedy member writes 102,400 messages and 20,480 purges, and makes 1,024 circles. |
| An upgrade of a large group, or of a TypeScript client's saved state | The older build is driven by its command line, to about 1,500 commits. |
| No byte shows hidden circles | It seeks their text and ids, and compares refusals. It does not compare two runs, or look at timing. |
| An abandoned copy is announced | It sees the notices, but not whether a target got a copy. |
| Erasure within 35 s; of salts, tenure keys and a home's memory | Disks are searched once, for messages only, 52 s after the load ends. |
| An up-to-date tail ends with the removal commit | It cannot tell that a tail was up to date. |
| The order of turns; every other limit of load | It sees only that the crowd got in. A slow reader is never dropped. |
| Recovery when many replicas overload one machine | It runs at most 11 replicas, under a light load. |
| A full snapshot drops large circles first; 2,048 streams | All of its circles are large. |
| Longer waits and ticks on a full link | It cannot slow a link. |
| When the Rust client returns to its home, and how it retries | It sees what the command line prints, and not its calls. |
| Changing an address; passing ownership or renewing a key during faults | Not in the load |
| Private addresses; limits of size, but for a message's | Its servers are all on loopback, and it sends few bad requests. |
| The web listener and page; systemd; every figure of speed | Not run |

## Through fronts

`faults --fronts --seed 1` passed every rule, through 24 kills, drains and pauses of fronts, 27 faults of replicas and 20 handoffs.

`losses --fronts --seed 1` failed `exactlyTheLostIsListed`: just after a reopening, one reader listed 59 kept commits of one stream, and then rightly repeated none. The check took entries with `isCertain` false for lost.
A snapshot that straddles a loss would give exactly that list, but the record lacks the flag, so this is inferred. The check now takes only certain entries.
