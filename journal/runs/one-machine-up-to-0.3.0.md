# Runs on one machine, up to 0.3.0

## Method

These figures are from before 0.4.0, and "the release" there is 0.1.0, commit `c44e03b`.

```sh
cargo build --release -p guildhall -p guildhall-lab
target/release/guildhall-lab run scenarios/stampede.toml --seed 51 --plot joins.svg
```

Every run has real processes, TLS, signatures and fsync, and none violated a gate of the [lab](../../CONTRIBUTING.md#the-lab). Except in
[the last section](#the-other-scenarios), the machines are virtual, with 32 AMD EPYC cores of Zen 3, and run the servers, the clients and nothing else.
Their speed varies by a third or more with their hosts' load, so commits that are compared ran alternately on one machine, each with its own lab.
A cell lists every run, from seed 51 up, and **bold** figures miss their target. A run is void if the generator fell behind, or the switch came too late for its rush.

"Now" is the servers and clients of commit `ab2a607`. In the two stampedes its lab was changed (`2f21db2`) to read about **one reader in eight at normal
priority**. The lab as shipped reads more of them so, which is harder on joins, and the release's lab reads none.

## The rush

25,000 joins in ten seconds, into a group of 60,000 with 251 streams and 2,000 commits/s, which is
handed off meanwhile. In `stampede.toml` joins go through 16 homes, each joiner follows its tails
for half a second, and replicas have two cores. In `stampede-direct.toml` there are no homes and no held tails,
nine invites in ten are stale, and replicas have three cores.

| `stampede-direct.toml` | Target | Now, one reader in eight | The release |
|---|---|---|---|
| Join p99 around the switch, ms | 100 | 44, 64, 51 | 74, **103**, 81 |
| Join p99 when calm, ms | 50 | 44, 43, 31 | **93**, 43, **112** |
| Pause in writes, ms | 100 | 42, 34, 42 | 31, 71, 39 |
| Whole handoff, s | 5 | 3.8, 3.4, 3.5 | 2.9, 2.6, 3.0 |
| Commit p99, ms | 25 | 21, **30**, 21 | 21, 16, **30** |
| Tail lag p99, ms | 100 | 51, 51, 51 | 63, 56, 61 |
| Authorities' CPU over the joins, with commits, pages and the handoff, ms a join | | 4.2, 4.3, 4.2 | 4.0, 3.8, 4.0 |

With the lab as shipped, the slightly older `c0d00b0` met every budget in [three runs of three](../decisions/fan-out.md#the-stampedes-beside-the-release).
A handoff takes longer than in the release, whose target did not check the signatures that it copied.

**With the lab as shipped, `stampede.toml` is void**, in three runs of three, on Zen 3 and again on Zen 5. Clients and homes share 18 cores there, and every joiner verifies every other's join, which is
[more than those cores can do](../decisions/fan-out.md#why-stampedetoml-is-void). **With one reader in eight, two runs of three are still void**, because a handoff of over 6 s
switches in the rush's last second.

| `stampede.toml` | Target | Now, one reader in eight, seed 52 alone | The release |
|---|---|---|---|
| Join p99 around the switch, ms | 100 | **179** | **451, 165, 136** |
| Join p99 when calm, ms | 50 | **119** | **311, 121, 135** |
| Pause in writes, ms | 100 | 21 | **131**, 43, 35 |
| Whole handoff, s | 5 | **5.9** | **5.7**, 3.4, 3.1 |
| Commit p99, ms | 25 | **58** | **168, 64, 80** |
| Tail lag p99, ms | 100 | 87 | **915, 624, 627** |
| Back within the calm targets, s | 1 | **3.4** | **1.4, 3.6, 4.0** |

The release's tail lag is mostly its lab's, which starved every reader.

## The most joins

`ceiling.toml` offers 10,000 joins a second for twenty seconds to three replicas of two cores, beside
2,000 commits/s. These runs change only that rate.

| At 7,000 a second | Target | Now | The release |
|---|---|---|---|
| Join p99, ms | 250 | **void, void, void** | **264**, 207, 202 |
| Commit p99, ms | 100 | **void, void, void** | **174, 154, 143** |
| The authority's CPU, µs a join, of the void runs too | 390 | **919, 939, 918** | 770, 761, 757 |

**The target of 10,000 is missed, and 7,000 is no longer held, as it was in the release.** A join costs the authority a fifth more, so its cores are full, joins wait for seconds
and the generator falls behind. [The journal](../decisions/the-cost-of-a-join.md) has the profile.

## The most commits

`firehose.toml` writes to one group on three replicas of six cores. These runs cut it from 80 s to 45: 2,000 commits a second on one stream for 5 s and not 15, then
20,000 a second on 251 streams for 15 s and not 35. The overload is whole: 502,000 a second for ten seconds, of which the generator offered 418,000 to 495,000.

| | Target | Now | The release |
|---|---|---|---|
| Thousands of commits saved a second, in the overload | 2.5 times the release | **145, 140, 132** | 123, 142, 148 |
| Commit p99 outside it, ms | 25 | **40, 30, 32** | **27**, 22, 24 |
| Tail lag p99, ms | 100 | 98, 95, 74 | **114**, 80, 75 |
| Join p99 when calm, into 240 circles, ms | 250 | 104, 134, 84 | 69, 71, 63 |
| Back within the calm targets, s | 5 | 2.1, 2.5, 1.1 | 0.1, 0.7, 0.5 |

The rate is the release's, and commits, joins and recovery are slower. [One thread](../decisions/one-round-trip.md#the-firehose) applies a group's commits, and is busy all the time.

## One large home

`extra/one-home.toml` has 12,300 open tails at one home, which also carries 2,000 commits and 42 joins a second. The runs were cut to 11 s.
`--guildhall` named a script that pins the home to four cores, of which it used three.

| Commit `c0d00b0` | Target | Measured |
|---|---|---|
| Tail lag p99, ms | 250 | 175, 180, 181 |
| Join p99, ms | 100 | 28, 29, 30 |
| Commit p99, ms | 50 | 20, 23, 21 |

An open tail takes about 40 KiB of the home's memory, beside its socket. A reader verifies a commit in 1.2 to 1.5 µs of Zen 5, in frames of 125 and
without its author's signature (`cargo bench -p guildhall-protocol`). A frame's own signature takes 30 µs.

## The other scenarios

These are single runs of `ab2a607` with its own lab, on 32 Zen 5 cores that **other work shared**. They show that the gates hold, and their times are rough.
The load is the machine's average over a minute, the run's own included, at its start and its end.

| Scenario | Seed | Load | Figures, with their targets |
|---|---|---|---|
| `smoke.toml` | 9301 | 36, 32 | No budgets |
| `twins.toml` | 9302 | 32, 23 | No budgets. Outsiders saw no difference. |
| `slow-phones.toml` | 9303 | 23, 14 | No budgets |
| `faults.toml` | 9304 | 14, 19 | Longest pause in writes 302 ms (500). Join p99 106 ms around faults (750), and 15 when calm (50). Calm and whole again in 1.8 s (8). |
| `firehose.toml`, whole | 9306 | 169, 67 | 93,000 commits a second. Commit p99 **67** ms (25), tail lag **133** (100), join p99 180 (250). Calm again in 4.6 s (5). |
| `big-roster.toml` | 9307 | 67, 35 | Join p99 **42** ms (20): 47 among a million members, and 41 among 600 |
| `deep-history.toml` | 9308 | 32, 45 | **1.57** million commits paged a second (2). Join p99 **115** ms (50), and **4.3** times as long with pagers as without (1.25). |
| `blackout-small.toml`, at `9cde85f` and alone | 64 | | Join p99 323 ms around the switch (400), and 377 when calm. Commit p99 **283** ms (150), reconnect p99 **4,490** (3,000), calm again in **52** s (5). |

[history-performance.md](long-histories-and-large-rosters.md) has older runs of the roster and the history on an idle machine. Beside other work, `blackout-small.toml`
[was void twice](../decisions/shared-pages.md#on-one-machine).

`extra/many-groups.toml`, with 10,000 groups on one server, has not been measured on this version.
