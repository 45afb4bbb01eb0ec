# K42: a purged name is still shown, and a circle can lose its owner (open)

**Found by** an earlier tester, a model. No fix was built. Both need a new format of entries, which every released client's verifier or audit would take for a lie until it is upgraded.

| What happens | Cause | What a fix needs |
|---|---|---|
| A moderator bans a user and purges the range with their join. A newcomer is still shown the name in it. | Only a message can be withheld. A join is folded into the roster's root, name and all. | A profile that is committed by its hash, with the text beside it as a message's is |
| A circle's owner leaves it, or is put out of the group. Unless it has a moderator nobody can govern it, and nobody can ever set a role. | The fold has no succession, and the group's owner may not see the circle | An entry of the authority's that names the next owner, or a fold that picks one |

**Options not taken.** Hiding such a name in the command line and the page: the libraries, `--json` and the disks would still have it. Refusing the owner's `Leave`: a ban from the group cannot be refused, since that would show a hidden circle.

**Expected failures.** Three in `crates/client/tests/client/governing.rs`. **Scripts:** the tester's `older/36` and `older/39`.
