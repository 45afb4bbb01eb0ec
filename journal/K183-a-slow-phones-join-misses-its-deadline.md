# K183: A slow phone's join misses its deadline

**Open. The cause has not been traced, and no fix has been tried.** Found by the lab.

`slow-phones.toml` gives a fifth of the clients 150 kbit/s, with a stall of 5 s in every 15. In one run of a release build of `c541890`, one join of 2,023 took 36.9 s, where the deadline is 20.
That breaks `everyone_in`. The join did finish, and every other gate held. The generator was 0.4 ms behind, so the machine was not the cause.

An earlier release build held every gate in [one run](what-the-mends-cost.md#connections-at-a-start), and debug builds on a busy machine missed a deadline in nine.

It has no expected failure yet.
