# K1565: a stolen key of 0.6.0 or before can hide its home

**A [stated limit](../../docs/promises.md#stated-limits).** It is what is left of [K430](K430-a-stolen-first-key-joins-new-groups.md), whose file has the argument. A second reader, a model, found that it holds.

Such an id commits to nothing. A thief who names no home sends what a user who never had one sends. The same holds for a new id whose keys were stolen while it had no home. A thief who uses the stolen profile as it is names the home, and is refused.

**Expected failure.** `a_replaced_key_that_names_no_home_joins_no_group_at_a_server_that_has_never_heard_of_it`, in `crates/client/tests/client/keys.rs`, and for a new id `a_key_that_was_stolen_with_no_home_joins_nothing_once_it_is_replaced`, in `key_logs.rs`.
