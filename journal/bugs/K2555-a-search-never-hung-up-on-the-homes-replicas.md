# K2555: a search never hung up on the home's replicas

**Fixed.** Found by a tester, a model. 0.6.0 had it too.

**How it showed.** 1,000 users of a front searched for a frozen authority, and left 1,025 connections at their own home's replicas.

**Cause.** A link names a home by its replicas, and its users may call its fronts. The Rust library kept any connection to a server with the home's key.

**Fix.** It keeps only the addresses that the home's link, or a direct one, has. The replicas are still asked, since they may be the only source that lives.

**Test.** `a_search_leaves_no_connection_to_other_addresses_of_the_users_home`, in `crates/client/tests/client/dials.rs`.
