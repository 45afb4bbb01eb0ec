# One machine, at 0.5.0

Two virtual machines, each with 32 AMD EPYC cores without AVX-512 IFMA. They ran nothing else, but their hosts had other tenants.
Builds were as shipped, with link-time optimization. Every run is listed, and **bold** misses its budget.

## The main job

`guildhall-lab packets scenarios/long-haul.toml --loss-percent 0.1`, with seeds 31 to 33 and the two commits in turn.
Every run was valid, and held every gate and budget.

| | 0.4.0 (`065a8f4b`) | `7752d3a9` |
|---|---|---|
| Join p99 around the switch, ms | 365, 450, 421 | 154, 152, 167 |
| The longest of those joins, ms | 626, 1,098, 570 | 474, 183, 183 |
| Median join, ms | 247, 98, 245 | 14.5, 14.0, 15.5 |
| Join p99 when calm, ms | 255, 256, 253 | 158, 168, 144 |
| Round trips for a join | 2.76, 2.62, 1.84 | 1, 1, 1 |
| Commit p99, ms | 170, 171, 171 | 167, 167, 168 |
| Tail lag p99, ms | 182, 168, 157 | 92, 93, 93 |
| Whole handoff, s | 6.9, 5.2, 5.4 | 4.8, 6.1, 5.1 |
| All the authorities' processor time, ms a join | 26.1, 27.2, 26.5 | 28.5, 28.4, 28.3 |

## What a join costs

`extra/home-rush.toml` at 1,000 joins a second, cut to 10 s, with seeds 41 to 43. Its front and light tails were left out, since 0.4.0 has neither.
Every run was valid, and held every gate.

| | 0.4.0 | `7752d3a9` |
|---|---|---|
| Median join, ms | 16.6, 17.8, 17.0 | 10.9, 10.5, 10.2 |
| The authority's three replicas, µs | 1,914, 2,034, 1,994 | 2,217, 2,098, 2,164 |
| The home, µs | 2,154, 2,177, 2,237 | 1,704, 1,534, 1,621 |
| The lab's clients, µs | 9,734, 9,771, 10,030 | 5,203, 4,580, 4,949 |

The authority pays 9% more than it did. Its row is the lab's own figure, and the home's comes from `/proc` over 7 s.
The clients' row mixes two methods, so it is rough: `/proc` for 0.4.0, and `clients_cpu_s` of the whole run for `7752d3a9`.
There `/proc` gave 2,633, 4,474 and 2,444. The difference is not explained, and the table has the worse figures.

## Standbys

`standby.toml` at `e066eb40`, with seeds 25 to 29. Every run was valid, and held every gate and budget.

| | Measured |
|---|---|
| What a rescue loses, ms | 180, 159, 162, 70, 233 |
| From the order to rescue until a join, ms | 86, 65, 90, 66, 72 |
| Whole handoff, s | 1.04, 1.09, 1.06, 1.08, 1.04 |
| Join p99 around the switch, ms | 39, 33, 47, 49, 41 |
| Median join, ms | 13.3, 13.1, 12.9, 13.3, 14.3 |

With 50 million commits (`extra/standby-deep.toml`), the handoff took 0.735 s of its 2, once. That run missed three other budgets: see below.

## Other scenarios

Each ran once at `e066eb40`, unchanged. The first six ran up to three at a time. The five light ones had two sets of 13 and 7 cores,
which `standby-deep` also used for all but its standby. Their files were in memory, so a sync cost them nothing.

| Scenario | Run | Broken gates | Median join, ms | Switch p99, ms | Requests a join | Other missed budgets (p99 in ms) |
|---|---|---|---|---|---|---|
| `smoke` | valid | none | 6.2 | 29 | 1.01 | |
| `twins` | valid | none | 7.2 | 10 | 1.00 | |
| `faults` | valid | none | 11.3 | 61 | 1.01 | |
| `slow-phones` | valid | none | 8.1 | 77 | 1.00 | |
| `power-cut`, with no power cut | valid | none | 7.5 | | 1.00 | |
| `extra/standby-deep` | valid | none | 41 | 308 | 1.00 | Calm join **150**, commit **106**, recovery **9.3 s** |

The next six ran one at a time, on disk, but the host was busy. In their 415 s the cores worked for 4,110 s and waited 1,894 s for the host.
In the 468 s of `standby.toml` they had waited 5 s. Five are void because the generator fell behind, by the time shown at p99.
No earlier build ran beside them, so they neither show a regression nor rule one out, and K461 is not settled.

| Scenario | Run | Broken gates | Median join, ms | Switch p99, ms | Requests a join | Other missed budgets (p99 in ms) |
|---|---|---|---|---|---|---|
| `full-house-small` | void, 6.7 s | **`everyone_in` and `paging`, 2,445 each** | 8,224 | **absent** | 2.97 | Calm join **802**, disturbed **41,989**, reconnect **37,663**, commit **729**, pause in writes **2,519**, attempts **1.51**, handoff **45.8 s**, recovery **14.5 s** |
| `stampede-direct` | void, 4.1 s | none | 4,053 | **absent** | 2.17 | Calm join **3,210**, commit **911**, tail lag **161**, handoff **13.4 s** |
| `stampede-chat` | void, 2.9 s | none | 1,862 | **345** | 1.02 | Calm join **1,758**, commit **1,488**, tail lag **413**, handoff **12.7 s** |
| `big-roster` | valid | none | 13.4 | | 1.05 | Calm join **28.6** |
| `stampede` | void, 9.6 s | none | 6,003 | **7,635** | 1.04 | Calm join **4,527**, commit **3,208**, tail lag **806**, handoff **13.4 s**, recovery **4 s** |
| `ceiling` | void, 18 s | **`everyone_in`, 21,628** | 10,267 | | 1.71 | Calm join **infinite**, commit **15,504** |

The three examples kept of `full-house-small`'s violations, and the two of `ceiling`'s, finished after their deadline. `ceiling` served 5,142 joins a second at best.

## Not run

Time ran out before `extra/long-tail-small`, `deep-history`, `firehose` and `blackout-small`; more seeds of `full-house-small`;
a direct rush beside `f166e66` and `2f16cb8`; and deliveries, idle tails and steady commits beside 0.4.0.
