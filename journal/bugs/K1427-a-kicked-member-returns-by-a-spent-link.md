# K1427: a kicked member returned by a spent link

**Fixed.** Found by the tester of the clients, a model.

A member spent a `--with` link of one use, was kicked, and returned by it.

**Cause.** A spent link stays open to its users, since its joins may come in several requests. That lasted for good.

**Fix.** A use is now of one stay in the group. A kick or a ban from one of the link's circles ends it too, or a part of the link that was kept back would undo that kick.
The turn in that circle cannot stand in for this: a former member who is truly invited again has one too.

**Cost.** A kick in a circle looks at that circle's invites. Someone who leaves and comes back spends a second use, as with any other invite.

**Tests.** The last two in `whole/stopped_links.rs`.
Both were seen to fail with the rule off.
