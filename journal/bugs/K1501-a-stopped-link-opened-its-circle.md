# K1501: a link that was stopped by its id still opened its circle

**Fixed.** Found by a model that played a studio's engineer.

`invite pause` and `invite revoke` with an id changed one stream's invite, and exited 0. Any member could still enter the link's circle by it.

| Option | Outcome |
|---|---|
| The command finds the link's other invites | Built, since it also covers old links and keeps `invite list` true. Alone it fails for a moderator who is not in the circle, and for every other program. |
| The same maker and expiry make a link | Two links of one second would stop each other. It is used only where no tie can be read. |
| The circle's row names the first invite | Not built. It changes three folds, and the check would still be the authority's, since it spans streams. |
| **Every link is tied, and its later invites admit only while its first does** | Chosen. The tie was there already, for links of limited uses. |

A stream forgets a used-up invite as it does a revoked one. So the authority marks the used-up one: if a standby misses that mark, the link is shut, which is the safe side.

**Costs.** One row among the refusals for each later invite. A link to circles now dies with its first invite, also when its maker leaves or is demoted in that stream. An older link is stopped only in the circles that the command's user moderates.

**Tests.** `whole/stopped_links.rs`, and one in `cli/moderation.rs`. The judge names any join through a stopped link, and the simulation makes and stops such links.
The two of `stopped_links.rs` were seen to fail with the rule off.
