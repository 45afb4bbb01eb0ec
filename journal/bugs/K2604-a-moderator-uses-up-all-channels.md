# K2604: one moderator used up a group's channels for good

**Fixed.** Found by a tester, a model, with `field7/06`. In a guarded group a moderator made 999 channels in 20 s. Nothing removes a channel, so the owner could never make another, and was advised to remove one.

**Fix.** In a guarded group a moderator makes at most 100 channels in a day, and the last 100 places are the owner's. Past either they get `Guarded`. It is the authority's rule (`ChannelAllowances`), so no history becomes invalid.

| Option | Verdict |
|---|---|
| Count no archived channel, or let the owner remove one | Released clients and servers refuse a list of over 1,000, and know no removal |
| Only keep places for the owner | A thief would still take all that honest moderators have |
| A new kind of meter | Meters go into backups' manifests, which older programs read. The count uses a period that slow mode cannot have. |

**Cost.** A moderator's bot that imports over 100 channels needs several days, or the owner's key. A handoff or a rescue starts the day's count anew. The places that a thief took stay taken, and can be renamed.

**Test.** `a_moderator_of_a_guarded_group_cannot_use_up_its_channels`.
