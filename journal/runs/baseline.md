# The baseline

Commit `f166e66`, tagged `baseline`, is the first in which the demo works, `smoke.toml` passes every
gate, and `stampede.toml` has been run. Nothing in it is tuned.

`smoke.toml` held every gate, with a p99 of 53 ms for the 95 joins around the switch.

`stampede.toml` was void in all five runs, so the baseline has no headline figure. Two were of its
parent's code on a machine at a load of 50 to 60. Three were of the commit itself on a 32-core machine
that ran nothing else:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Generator behind schedule, p99 | 4.6 s | 8.4 s | 5.0 s |
| Joins finished each second, of 2,500 offered | 570 | 380 | 613 |
| Visits that missed the 20 s deadline | 13,866 | 18,801 | 13,270 |

The handoff finished in none of them. No gate but the two about deadlines was violated.
