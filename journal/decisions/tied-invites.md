# The invites of a link are tied by a salt

**Problem.** Each stream counts its own invite. The authority knew that two belonged together only when one request showed both. So a link that was [cut apart](../bugs/K150-a-link-of-one-use-admits-two.md), or [rated](../bugs/K761-a-rated-link-admits-too-many.md), admitted more people than its uses.

Only the chosen option was built.

| The tie | Verdict |
|---|---|
| They came in one request | Clients batch unrelated writes, and halve requests |
| The same maker, uses and expiry | A program makes many links in one second |
| One key for all streams | The holder of the group's part would hold the circle's |
| A new kind of entry | A change to the fold and both verifiers, and a moment in which the invite is not tied yet |
| One random salt for all | Every limited invite would need a row, in case another follows |
| **Each later invite's salt names the first** | Chosen. The group's invite is the first, so its stream shows nothing. The tie [looks like any salt](../bugs/K1000-a-tied-invite-showed-a-hidden-circle.md), so the first must land first. |

The authority keeps a row for each tied invite and for each person admitted. They lie among its refusals, as untied uses already did, so checkpoints, backups, handoffs and standbys carry them with no new format.
A row has no field for the number of uses, so the account's name ends with it.

**Costs.** Those rows last until the link expires or is revoked. A standby keeps them until the expiry. A tied invite's salt can be guessed from the first invite's key.
Links of earlier releases are not tied, and are counted as they were.
