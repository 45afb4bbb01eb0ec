# K2653: a replaced key worked after `unregister`

**Fixed.** Found by a tester of the clients, a model. A user closed their account, registered elsewhere and replaced their key. A copy of the old key then joined, posted and founded. So it did after an operator had deleted the account.

**Cause.** The home dropped the head of a user who had their first key and no next home. Every copy of the key still named that home, which could then take no later head.

**Fix.** A home keeps the head of each bound id. The way to the next home and each replacement then reach it as they reach any former home. The test is `a_home_at_which_the_account_was_closed_still_ends_the_keys_that_name_it`.

To take a head from anyone who claims a closed account was weighed, and not built: strangers could fill the home.

**Cost.** A closed account leaves its id and its public keys, in about 900 bytes. An account that was closed under 0.7.0 has left nothing, so a key that was stolen before that still works where the user has no group.
