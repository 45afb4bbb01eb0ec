# K1080: three stories of the check had lost their plot

**Fixed.** A fault of the tests, found by the developer of the checks, a model, by running the stories that CI leaves out.

An owner's first order now moves the chain to their recovery key. The stories signed with the first key, and took the second record for the handoff.

| Story | Showed | Now |
|---|---|---|
| `orders` | It crashed, since its mandate was refused. | It signs with the chain's key. |
| `keptOrder` | It reported a leak. But no rival had been made, so the ask that it replayed was a true one. | Both branches begin after that move, and it fails if they are one. |
| `twoReleases` | It passed. But by the code its two releases were of two orders. | The same, and it fails unless they are of one. |

With a real rival, `keptOrder` then met [K715](K715-two-servers-govern-one-group.md)'s rule, by which either branch may stop. So the two now take turns until each has been tried, and the owner settles.
That demands less in one way: during the dispute a member may be told that the group is stopped, and is only never shown the rival's history. All must be served afterwards.
