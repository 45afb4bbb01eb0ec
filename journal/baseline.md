# The baseline

The commit tagged `baseline` is the first in which the demo works, `smoke.toml` passes every gate,
and `stampede.toml` has been run. Nothing in it is tuned.

`smoke.toml` held every gate, with a p99 of 53 ms for the 95 joins around the switch.

`stampede.toml` was run twice on a 32-core machine that other work kept at a load of 50 to 60. Both
runs were void: the generator fell 14 and 22 s behind its schedule, and most joins missed their
deadline. No other kind of gate was violated. A void run has no figures.
