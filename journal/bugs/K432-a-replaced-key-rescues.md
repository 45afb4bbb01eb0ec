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

## A loss brings a replaced key back

**Open.** A copy from before a replacement serves at once, and the old key works until the member's home next looks at its debts. The expected failure is `a_rescue_begins_with_the_keys_that_homes_have`.
