# K1121: a silent group hides the number in use

**Fixed.** Found by the tester of replaced keys, a model. The home had missed the phone's replacement, and the group paused for 6 s during the laptop's. That chose the phone's very key and reported success, in both clients.

**Cause.** A group that did not say its number in a short time was passed over. It then admitted the key that it had had all along. `key sync` after a longer outage made the same mistake.

**Fix.** Each group gets the whole time limit to say its number. One that stays silent and then takes the announcement leaves the replacement in doubt. `key sync` still tells the groups, but finishes no replacement that has missed one.

**Cost.** A silent group delays the new key everywhere by the time limit, 20 s by default, and the replacement must be repeated once it is back. Keeping the short wait was weighed, and would fail every replacement on a slow link.

**Tests.** `a_group_that_answers_only_the_announcement_may_have_had_that_key` in `crates/client/tests/client/keys.rs`, its like in `clients/typescript/test/recovery.test.ts`, and `key_sync_finishes_no_replacement_whose_key_a_silent_group_may_have_had` in `crates/guildhall/tests/cli/stolen_devices.rs`.
