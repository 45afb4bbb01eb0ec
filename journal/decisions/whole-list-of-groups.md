# Knowing that a replacement has reached every group

[Key logs](key-logs.md) have replaced most of this.

**Problem.** `key replace` took whatever one vault held for all the user's groups. Testers left a stolen device writing in four ways: K754 to K757.
A fifth was found by reading: after a replacement that could not reach the home, the advised `key sync` succeeded without ever reading the list.

| Option | Verdict |
|---|---|
| Close the former account at a change of home | That takes the phrase, or a thief could empty the list. The other device would then list its groups nowhere. |
| **Vaults name each other, and the phrase reads them all** | Chosen. A thief can only add homes, and a client asks 16. |
| A device compares the vault with its own groups | A new device has none, and the lost note may be another device's. |
| **The home marks a vault that it may have lost or refused a part of** | Chosen. Only the recovery key takes the mark off. |
| The mark lapses once every group has reminded the home | A home does not know how many there are, and one may be down. |
| Every home offers each certificate to all groups that it knows | It shows its users to every server, and costs users times groups. Done only for a key that was replaced after a restore, while the mark stands. |

No machine can close the doubt, so the user does: `--all-listed`, or a box on the page. It is always a further replacement, since the one in doubt may have chosen the very number that the thief holds.

**The holes that were left had one cause:** having heard nothing passed for knowing. So a key is lodged before a device gets it (K1112), a vault is whole only if somebody knows that it is the first (K1118, K1210, K1211), and the rosters are a second witness of the user's homes (K1113).
Behind the list, a server brings a certificate to all its groups (K1116). Each of those bugs' files has the options.

**What it does not cover.** A group that no home was ever told of: one joined by a device that never had a home, or that has not reached its home since (K1291). A profile that made its key and never had a home still succeeds, and says that it covers its own groups.
Failing there was weighed, and would fail every replacement of a user with one device and no home. A page cannot call a former home, since a note has no web address, so it asks for the user's word.

**Costs.** A replacement makes six calls to each home where it made two. A change of home makes one more to each former home, and each visit of the page one to the home. A vault counts 80 bytes more.
