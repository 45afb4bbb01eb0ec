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

## With the start rule and the lease

Before is `4bba2ad5`, and after is `47c059b6`. They ran alternately, three times each with no warm-up, on a virtual machine with 32 cores (AMD EPYC), a shared host and nothing else running. The commands are those above, with `long-haul` over real packets at 0.1% loss. `standby`, `faults`, `twins` and the demo ran once, after only.

Every run exited with 0: no gate failed, no run was void, and no budget was missed. The gate `paging` checked nothing in `long-haul`, `standby` and `twins`, which have no pagers. The demo printed "Everything verified, in 1.6 s."

- In `long-haul`, **the commit's p99 was higher in every run after than in any before**: its median went from 167.5 to 173.3 ms, or 3.5% (the budget is 250). So was the authorities' processor time, by 2.4% in the median.
- In `smoke`, the median of the commit's p99 went from 7.6 to 8.4 ms, and that of the whole run's join p99 from 13.8 to 18.1 ms.
- For each join figure, the ranges before and after overlap. The worst p99 at the switch, 328.4 ms, was in a run before.

Three runs each are few, and which change caused a difference was not measured. Times are in ms unless marked. "Whole run" is the label `rush` (`observers` in `twins`).

| Run | Join p99, switch | Join p99, calm | Join median / p99, whole run | Commit p99, calm | Handoff's pause | Authorities' processor time, s | Largest authority replica, MiB |
|---|---|---|---|---|---|---|---|
| `smoke`, before 1 | 12.3 | 10.9 | 6.3 / 11.6 | 7.2 | 13.1 | 14.8 | 86.6 |
| before 2 | 15.3 | 11.2 | 7.4 / 15.3 | 8.3 | 14.7 | 17.4 | 84.7 |
| before 3 | 24.1 | 12.8 | 7.0 / 13.8 | 7.6 | 21.0 | 16.0 | 82.5 |
| after 1 | 24.2 | 11.9 | 6.6 / 18.1 | 8.3 | 20.2 | 15.6 | 86.4 |
| after 2 | 15.0 | 12.2 | 7.9 / 18.6 | 8.6 | 12.5 | 18.1 | 90.2 |
| after 3 | 16.1 | 11.7 | 7.7 / 13.5 | 8.4 | 20.4 | 17.5 | 85.4 |
| `long-haul`, before 1 | 328.4 | 164.4 | 17.5 / 170.5 | 167.7 | 1.7 | 220.4 | 509.1 |
| before 2 | 172.7 | 157.6 | 17.5 / 159.2 | 167.2 | 40.0 | 217.3 | 502.3 |
| before 3 | 174.0 | 143.0 | 18.5 / 159.1 | 167.5 | 34.0 | 219.4 | 454.6 |
| after 1 | 154.1 | 139.3 | 17.6 / 157.1 | 173.3 | 41.2 | 225.6 | 518.7 |
| after 2 | 173.5 | 150.6 | 18.6 / 159.0 | 173.1 | 36.5 | 224.0 | 565.9 |
| after 3 | 173.8 | 170.0 | 17.5 / 170.6 | 173.3 | 35.5 | 224.6 | 521.2 |
| `standby`, after | 34.7 | 25.8 | 13.9 / 26.5 | 22.7 | 3,191.8 | 176.4 | 477.1 |
| `faults`, after | 93.0 | 19.3 | 11.6 / 1,752.3 | 17.1 | 63.5 | 464.9 | 685.0 |
| `twins`, after | 15.4 | 10.6 | 8.3 / 15.4 | 15.1 | 30.3 | 119.6 | 206.2 |

`standby` cuts an authority off three seconds before its group is rescued. That group's joins took 10.0 ms at the median and 2,973.8 ms at p99, and `rescue_lost_ms` was 50.4 (the budget is 2,000). The commit's p99, 22.7 ms, is near its budget of 25. In `twins` it was 15.1 ms and in `faults` 17.1, against 9.7 and 15.0 in the single runs at `6f8d8745`.

## With a rescue that outlasts the lease

Before is `4bba2ad5`, and after is `ea1988b4`. The kind of machine, the commands and the method are those of the last section. `standby`, `faults`, `twins` and the demo ran once, after only.

No gate failed and no run was void, but **`standby` missed a budget and exited with 3: `handoff_done_s` was 12.4, and the budget is 2**. Every other run exited with 0. The gate `paging` checked nothing in `long-haul`, `standby` and `twins`.

- In `standby`, the rescued group's joins took 12.2 ms at the median and **15,099.6 ms at p99**, against 2,973.8 at `47c059b6`. `rescue_lost_ms` was 33.7 (the budget is 2,000), and the rescue lost 21 writes.
- The demo verified everything in **13.8 s**, against 1.6 at `47c059b6`. Both delays fit the 12 s that a rescue has waited for a silent server since `7a8a7320`.
- In `long-haul`, three figures were higher in every run after than in any before. Their medians went from 166.7 to 172.0 ms (3.1%) for the commit's p99, from 215.6 to 221.5 s (2.7%) for the authorities' processor time, and from 15.1 to 17.5 ms for the median join.
- In `smoke`, so was the whole run's join p99: its median went from 12.4 to 15.9 ms, and one run after took **50.8 ms**.
- For the join's p99 at the switch and in calm, and for the pause, the ranges overlap.

In the round "after 1", the machine waited 19.4 s for its host's processors, against 0.6 to 3.4 otherwise. Three runs each are few, and which change caused a difference was not measured. Times are in ms unless marked.

| Run | Join p99, switch | Join p99, calm | Join median / p99, whole run | Commit p99, calm | Handoff's pause | Authorities' processor time, s | Largest authority replica, MiB |
|---|---|---|---|---|---|---|---|
| `smoke`, before 1 | 19.4 | 11.8 | 6.5 / 12.4 | 8.1 | 25.8 | 14.9 | 84.7 |
| before 2 | 14.8 | 11.2 | 6.9 / 11.9 | 7.5 | 22.4 | 16.4 | 89.9 |
| before 3 | 15.4 | 10.5 | 6.6 / 14.3 | 7.6 | 13.3 | 15.6 | 88.3 |
| after 1 | 16.2 | 10.0 | 6.9 / 14.9 | 7.7 | 19.9 | 16.2 | 90.6 |
| after 2 | 14.6 | 11.8 | 7.1 / 15.9 | 8.0 | 19.2 | 16.5 | 89.1 |
| after 3 | 20.0 | 11.8 | 6.9 / 50.8 | 7.6 | 14.9 | 15.9 | 89.5 |
| `long-haul`, before 1 | 166.7 | 146.6 | 15.1 / 150.5 | 166.7 | 32.3 | 215.6 | 512.5 |
| before 2 | 168.8 | 146.3 | 14.2 / 165.3 | 166.5 | 10.7 | 208.6 | 518.1 |
| before 3 | 172.1 | 162.8 | 16.0 / 167.2 | 167.2 | 27.5 | 216.4 | 534.4 |
| after 1 | 157.0 | 150.5 | 21.3 / 155.5 | 174.5 | 21.2 | 230.8 | 505.6 |
| after 2 | 178.7 | 159.6 | 16.7 / 162.6 | 172.0 | 34.0 | 221.5 | 506.4 |
| after 3 | 174.5 | 149.0 | 17.5 / 156.2 | 172.0 | 31.9 | 219.4 | 517.8 |
| `standby`, after | 37.8 | 24.3 | 13.5 / 25.7 | 18.3 | 15,208.4 | 165.3 | 489.9 |
| `faults`, after | 49.7 | 18.4 | 11.1 / 1,693.0 | 15.8 | 35.9 | 443.3 | 668.2 |
| `twins`, after | 10.3 | 14.4 | 7.8 / 14.4 | 13.4 | 28.7 | 117.0 | 212.2 |
