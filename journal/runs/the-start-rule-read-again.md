# The start rule, read again

A second reader, a model, tried to refute [its claims](../decisions/the-start-rule-and-the-lease.md#what-stays-open-and-why). The runs were on real processes, twice each, before the lease was shortened. With a plain restart each passed. Nothing was built, and what is refuted stays open under K6 and K723.

| Claim | Verdict | The fix |
|---|---|---|
| A | **Refuted where a backup follows.** The server need not hear the same in both runs: `backup --follow` holds its key, calls each second, and ended with "it lacks changes that the backup has". The server then gave a second receipt for that position, and `status` passed. With no such caller it holds, as the price that it admits. | The server holds its groups when a backup of its own history is ahead of it. The 5 s of listening leave time for that. |
| B | It claims no impossibility. | |
| C | **Refuted for a standby.** The disks went back by about a second, with the standby alive throughout. Ten seconds after the start the position got a second receipt, and `status` passed. With 20 s on each side of the lost commit it got none. A standby has more than a tick: it has the commits. | Compare heads with the standby before its answer ends the wait. Homes could show the heads that they have passed on. |
| D | It claimed no impossibility. | |
| E | It holds under the two bounds. A cut and a death look alike, and the bounds demand service after the death. | |
| F | A choice. A home that was a witness before a record could stay one until it is given up. | Keep "was told of an earlier record" apart from "given up". The price is the state that the decision declined. |
