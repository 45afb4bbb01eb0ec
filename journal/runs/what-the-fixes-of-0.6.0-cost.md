# What the fixes of 9 January cost

Before is `4bba2ad5`, and after is `6f8d8745`. They ran alternately, three times each with no warm-up, on a virtual machine with 32 cores (AMD EPYC) and nothing else running. Its host was shared.

Every run of the lab exited with 0: all twelve gates held, and no budget was missed.

- Over real packets, the calm join's p99 was higher in every run after than in any before: the median went from 141.2 to 154.5 ms, or 9%. So was the commit's p99, by under 1 ms.
- There, the median of the join's p99 around the switch went from 172.9 to 171.8 ms, but one run after took **344.6 ms** (the budget is 500).
- In `smoke`, that median went from 16.0 to 17.8 ms, and one run after took **28.7 ms**.

The machine waited longest for its host's processors in the round with 344.6 ms. The cause of the differences was not measured, and three runs each are few.

## Commands

```sh
cargo build --release --locked -p guildhall -p guildhall-lab
target/release/guildhall-lab run scenarios/smoke.toml --report smoke.json
unshare --map-root-user target/release/guildhall-lab packets scenarios/long-haul.toml --loss-percent 0.1 --out out
# Once each, at 6f8d8745 only:
target/release/guildhall-lab run scenarios/faults.toml --report faults.json
target/release/guildhall-lab run scenarios/twins.toml --report twins.json
target/release/guildhall demo
```

## Joins and commits

Times are in ms. The lab gives no median for the switch's window, nor for all commits, so those medians are by five seconds: for joins, the five in which the handoff was ordered, and for commits, each five in turn. "Whole run" is the label `rush` (`observers` in `twins`).

| Run | Join p99, switch | Join median, at the handoff | Join p99, calm | Join median / p99, whole run | Commit p99, calm | Commit medians |
|---|---|---|---|---|---|---|
| `smoke`, before 1 | 16.8 | 6.2 | 9.8 | 6.1 / 14.5 | 7.4 | 3.4, 2.9, 2.9 |
| before 2 | 16.0 | 7.3 | 12.2 | 7.2 / 13.7 | 9.0 | 4.0, 3.8, 3.6 |
| before 3 | 13.6 | 7.1 | 11.2 | 6.8 / 14.9 | 7.7 | 3.8, 3.2, 3.2 |
| after 1 | 16.6 | 6.6 | 10.5 | 6.9 / 12.5 | 8.2 | 3.5, 3.7, 3.7 |
| after 2 | 17.8 | 7.0 | 11.9 | 6.8 / 13.2 | 7.7 | 3.7, 3.3, 3.4 |
| after 3 | 28.7 | 7.2 | 11.6 | 7.5 / 17.3 | 8.9 | 3.9, 4.2, 4.1 |
| `long-haul`, before 1 | 174.3 | 89.5 | 131.9 | 18.6 / 161.8 | 166.7 | 84.7, 85.0, 84.7, 86.0, 13.2, 9.1, 8.6, 8.3, 7.8, 7.4 |
| before 2 | 170.1 | 88.4 | 142.1 | 15.3 / 153.4 | 166.7 | 84.7, 84.7, 84.7, 85.2, 10.2, 8.0, 8.0, 8.3, 8.0, 8.0 |
| before 3 | 172.9 | 88.8 | 141.2 | 17.0 / 153.6 | 166.7 | 84.9, 84.9, 84.9, 85.8, 10.2, 9.0, 9.2, 9.0, 8.3, 8.1 |
| after 1 | 171.8 | 88.5 | 151.3 | 16.3 / 152.0 | 167.1 | 84.7, 84.7, 84.7, 85.6, 9.3, 8.7, 8.6, 8.8, 8.6, 8.9 |
| after 2 | 344.6 | 89.6 | 163.6 | 22.1 / 196.7 | 167.5 | 84.7, 85.1, 85.1, 86.3, 11.0, 9.0, 8.9, 9.0, 8.8, 8.4 |
| after 3 | 170.4 | 89.6 | 154.5 | 19.0 / 166.4 | 167.6 | 84.8, 85.2, 84.9, 86.1, 13.8, 9.3, 9.3, 9.0, 8.6, 8.4 |
| `faults`, after | 713.8 | 14.4 | 18.8 | 11.3 / 1,687.3 | 15.0 | 6.7 to 10.2, but 335.7 in the five seconds with the power loss |
| `twins`, after | 11.6 | 8.4 | 14.5 | 7.8 / 11.6 | 9.7 | 4.6, 4.8, 4.8, 4.5, 4.6, 4.3 |

`faults` kills the old authority's writer a second after the handoff starts. `guildhall demo` exited with 0 and printed "Everything verified, in 1.6 s."

## The pause, processor time and memory

Each cell has the runs in order.

| Runs | Handoff's pause, ms | Authorities' processor time, s | Homes' processor time, s | Largest authority replica, MiB |
|---|---|---|---|---|
| `smoke`, before | 21.7, 15.1, 14.8 | 14.6, 16.3, 15.8 | 2.2, 2.7, 2.4 | 84.3, 90.7, 87.7 |
| `smoke`, after | 14.6, 26.1, 16.0 | 15.9, 15.8, 16.8 | 2.7, 2.4, 2.8 | 85.9, 91.1, 88.8 |
| `long-haul`, before | 23.0, 23.0, 40.3 | 221.5, 216.5, 215.4 | 82.5, 78.0, 82.1 | 516.9, 490.1, 547.5 |
| `long-haul`, after | 42.1, 34.1, 1.3 | 218.2, 218.1, 220.2 | 83.1, 79.9, 81.1 | 528.7, 540.8, 487.8 |
| `faults`, after | 49.7 | 451.4 | 204.1 | 667.0 |
| `twins`, after | 30.3 | 113.8 | 11.2 | 204.5 |

For the whole machine, over `smoke` and `long-haul` together. The figures in brackets also include `faults`, `twins` and the demo, so they compare with nothing.

| Runs | Elapsed, s | Processor time, s | Waiting for the host's processors, s |
|---|---|---|---|
| Before | 103.9, 102.8, 103.0 | 628.2, 621.1, 629.8 | 3.6, 2.0, 11.4 |
| After | 104.2, 103.7, (296.7) | 639.0, 633.3, (2,078.7) | 4.6, 18.8, (14.3) |

Apart from these, the tester of the clients' fixes, a model, timed awaited TypeScript sends with a `FileStore`, twice on shared cores: 18 to 20 ms against 7 to 8, and after 1,000 bans 38 to 51 against 5 to 7.
