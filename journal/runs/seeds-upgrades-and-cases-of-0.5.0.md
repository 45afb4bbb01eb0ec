# Seeds, upgrades and testers' scripts, for 0.5.0

A model ran these on a shared machine of 32 cores, at a load of up to 300.

## Seeds

| Commit | Seeds | Failed |
|---|---|---|
| `aa2afcf0` | 12000000..12001500 | None |
| `aa2afcf0` | 12100000..12100150, with each of the five runs that have a focus of their own | None |
| `8139a238` | 12200000..12201000 | None |
| `7752d3a9` | 13000000..13010000, in 148 processor-minutes | One: [K641](../bugs/K641-a-refill-keeps-a-damaged-block.md) |
| `e066eb40` | 13100000..13100150, with each of those five | None |

## Upgrades

`scripts/check-upgrades` passed from all four releases, to `aa2afcf0`, `7752d3a9` and `25cde4e1`. Its first run from 0.1.0 failed by its own fault, a message over that release's limit.
It failed as it should with each of four planted faults: a repeat, a skip, a changed commit and a false receipt. `scripts/check-release` passed at `b293d32b` and `f31b443b`.

## Programs that follow the manual of 0.4.0

At `aa2afcf0` and `7752d3a9` its Rust and TypeScript examples, its two quick starts and a config with every key worked. All 321 options of its commands remain.
A server whose config 0.4.0 wrote, and which has never run, waits for `server begin`. The steps that need systemd were not run.

| Tests of 0.4.0, against `aa2afcf0` | Pass | The rest |
|---|---|---|
| 103 of the command line's 134, given `server.new` and `/health?replica` | 79 | 6 use the old library, 4 expect a mended bug, and 3 an error's former words. 9 meet changes that the changelog had or has gained. 2 were not traced: a command of several writes, and a profile that cannot be written. |
| 37 of TypeScript's, given a decoder that takes additions | 31 | 2 expect a request that is no longer needed, 2 a removal outside `notices`, 1 a home with no addresses, and 1 the position after a join. |

## The testers' scripts

At `7752d3a9`, 99 of the 112 that use only the programs and the libraries exit 0 unchanged. `older/15` and `55` do so only because quotas refuse their circles.

| Script | Unchanged | What is wrong | Adapted |
|---|---|---|---|
| `older/02` | Passes. It failed in 1 run of 2 at `aa2afcf0`, and was near its bound in the other. | It asks for all of one core (K55) | |
| `older/15` | Shows nothing | The product (K57) | With quotas raised, **fails**: writes pause for 9.0 s. It was 20 s at `aa2afcf0`, under more load. |
| `older/55` | Shows nothing | | Passes with quotas raised, as do `18`, `19`, `21` and `22` |
| `older/51` | **Fails** | The product (K526). 0.4.0 does the same, and passed because its join was slower. | |
| `older/31` | Fails | It speaks wire 3 | Passes |
| `older/54`, `operator/02`, `log/3` | Fail, or cannot set up | They expect empty disks to serve | Pass, once the server is begun |
| `operator/03`, `10` | Cannot set up | They lack `upgrade` and `confirm-loss` | Pass, `03` by its clause on the changelog |
| `clients/22`, `returns/3` | Cannot set up | They pass a member's quota | Pass |
| `log/6` | Cannot set up | The same. Its cut of 35 s is also too near the 34 s that an abort took: twice the handoff went on. | Passes with a cut that lasts until the abort |
| `field/14` | A tab does not load | It follows the old manual: nginx with no HTTP/2 | Passes with HTTP/2 |
| `returns/1`, `volumes/2` | Cannot set up, as with 0.4.0 | | Not tried |

The changes to `log/3`, `log/6`, `clients/22` and `returns/3` have had no second reader.
