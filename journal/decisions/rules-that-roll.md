# Rules that roll

**The problem.** Several fixes change how a command applies. Up to 0.7.0 a `Rule` came with a data format, and so with a stop of all replicas. Releases now roll, so a log has replicas of two releases, which must apply each command alike.

| Option | Outcome |
|---|---|
| A second variant of each command that changes | Not built. `Write` alone would need one for each release. |
| A command that records the new rules in the state | Not built. A backup of that state could be restored under 0.7.0 and then upgraded a replica at a time, and the two releases would apply its log differently. |
| **Each command says its format, as it always has** | Chosen. A proposer writes format 7 once its log has switched on set 3, which 0.7.0 cannot start beside. The layout and the stored files stay those of format 6. |

A replica that has yet to hear of the switch may propose format 6 after another's format 7, so a rule must hold for either order.

**When the set goes on.** The manual lets an operator go back until it is on. At once would end that with the last replica's restart, and a command of the operator's would leave the fixes off by default. So it goes on by itself ten minutes after every member has the release, and at once in a server that is new or restored. An empty disk first counted as new, so a refill during an upgrade ended the way back, which a tester found. Now the server must also have no group and no account.

**The cost.** The way back from this release lasts ten minutes, where 0.7.0's lasted until a wake-up was first asked for. The tests are in `one_history/rules.rs`.
