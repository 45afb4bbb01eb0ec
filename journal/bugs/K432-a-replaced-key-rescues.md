# K432: a replaced key could rescue a group, and watch its lag

**Mended**, before any release. The test is `a_new_owners_replaced_key_neither_sees_the_lag_nor_rescues`.

Ownership passes to a first key, which signs in the chain until the new owner's next call. The authority refuses a replaced one, but a standby looked only at the chain. So a thief could order a rescue in that time.
It also told any owner's first key the lag, for good, which shows when hidden circles are written to. A stolen profile still got it after `key replace`.

| Option | Verdict |
|---|---|
| Refuse a first key that the copy shows replaced | The owner has no other in the chain. With her authority lost, nobody could rescue the group. |
| Send an `Ask`, as a handoff does | That needs a serving tenure and its time. |
| **Have her present key sign the same digest** | Built. It is in the request alone, so no record and no reader changes. |

A copy from before the replacement still takes the first key, as [the manual](../../docs/keys.md#what-remains) says.

The same trial raced `rescue` against `handoff`. Five times of six the handoff said "Handed off" of a tenure that the rescue had begun, with a loss. It is now refused as stale.

## A loss brought a replaced key back

A copy from before a replacement served at once, and the old key worked until the member's home next looked at its debts. The test `a_rescue_begins_with_the_keys_that_homes_have` showed it reading right after a rescue.

**Fix.** Before a loss begins, its server asks the homes in the copy's roster for the certificates that they owe the group. The command that begins the tenure commits up to 1,024 of them. Committing them afterwards lost, since it leaves a window, and a crash widens it.
A silent home now delays a loss by up to 5 s. A rescue does not ask the source that it has given up.

**What stays open.** A member whose home is silent, is that source, or is newer than the copy gets the key in only later, as before.
An order by a stolen first key is taken only if the copy knows no recovery key of the owner's, which takes a phrase that was added to a key of 0.4.0 or before, and no witness shows the record that names it.
Going by a home's certificate there was weighed and not built: the thief can deposit one of their own, and would then keep the owner from rescuing the group.
