# K432: a replaced key could rescue a group, and watch its lag

**Fixed by [key logs](../decisions/key-logs.md),** for each home that can be heard, since a copy follows its members' homes. The rest is K1115. What follows is from before them.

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

## A second look

A home answered with its first 1,024 certificates, news or not, so strangers who named the group could crowd a member's out. The server now reads page after page. The test is `a_rescue_begins_with_a_key_that_its_home_lists_after_a_thousand_others`.
A server that has the key from another group, or as the home, also commits it [before the old key's first request](K1116-a-server-forgets-a-key-that-came-by-a-join.md).

**No fix is possible where nobody who knows can be heard:** the home is silent, or the copy does not name it. The copy is then the same as if the key had never been replaced. To refuse that key is to refuse each member whose home is down or absent, for good if it stays so.
The expected failure is `a_rescue_brings_back_no_key_whose_replacement_only_the_lost_server_knew` in `crates/client/tests/client/keys.rs`.

**Two windows could be closed, and were not.** A source that was given up, and is also the home, is not asked although it may live: asking would add 5 s to most rescues. And one command takes 1,024 keys that are news. In both cases the home submits the key once it hears of the new tenure.

## Second reading

A model that wrote none of this could not refute the argument: a loss must be able to begin without a home that is silent or unknown.
For a home that the copy does not name, it covers only a window. On real processes, a user who registered after the backup had the old key back for 10 to 20 s, until that home brought the new one.

In the two windows above a home could supply the key, so they break the manual's sentence. They are open bugs, with no argument.
Their expected failures are `a_rescue_begins_with_a_key_whose_home_is_its_living_source` and `a_rescue_begins_with_every_key_of_over_a_thousand_that_are_news`, beside the first.
