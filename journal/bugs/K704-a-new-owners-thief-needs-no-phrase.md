# K704: the thief of a new owner's device took the group without the phrase

**Fixed.** Found by the testers of the guards and of the stated limits, both models (the cases `guards/03` and `limits/02`).

Ownership passes to a first key. An honest client then amended the chain to name the recovery key, at its next snapshot. Until then a thief could pass the group on, hand it off, change its standby or rescue it.
The authority had the recovery key's id in the roster all along, and refused only a first key that was already replaced.

| Option | Verdict |
|---|---|
| Put the recovery key in the change of owner | The outgoing owner knows only its hash. It would need a new kind of record, and would not cover groups that are in the window now. |
| Have an open session amend the chain sooner | It shortens the window, and only for a user who is online. |
| Cosign every order with the recovery key | An entry has no room for that, and the chain would go on naming a stolen key. |
| **While the group knows a recovery key, the first key can only name it** | Built. Both clients send that amendment before any other record. |

A standby or a stopped server cannot amend, so there the order is cosigned by the recovery key, in the field that K432 added for the present key.

The check first looked right with the roster's row, but a thief can leave and return under the bare first key, and the row then lacks the recovery key. It uses all that the stream has kept.

**Cost.** An owner who has not saved the phrase still has it on the device, and pays one more round trip and one more record, once. An app that turned `protectsOwnership` off and dropped the phrase now needs it.
A dishonest authority can still witness a thief's record in the window. A first key's endorsement still counts there too, but only chooses among branches that owners have signed.

**Tests.** `the_servers_take_a_new_owners_orders_only_with_her_phrase` tries all five orders, and `a_return_under_the_first_key_alone_does_not_free_an_owner_of_her_phrase`. Both failed without the fix.
