# K1960: a vault's commands of format 5 were replayed otherwise

**Problem.** Key logs took the list of groups out of a vault, and changed what a relisting does to its gap. Neither went by the command's format. A replica that replayed a deposit of 0.6.0 thus had no groups in the row, and one whose checkpoint had that deposit kept them. The digest covers vaults, so the odd one out would have stopped after the upgrade. No release had this.

| Option | Verdict |
|---|---|
| Drop the groups as a row is loaded | Tried, in `dfbe5484`. The gap still differs, and so does a deposit that found the list full. |
| **Apply those commands as 0.6.0 did** | Built, as `Rule::KeyLogs`. The first deposit of format 6 drops the list on every replica alike. |

The tests are in `machine/src/legacy/vaults.rs`. [The search](../runs/replaying-0.6.0.md) found three smaller differences too.
