# K548: a new standby does not know the group

**Fixed.** A standby files an unknown group at a `Lag` whose chain has its own consent. Filing at the consent would also have kept the chains of appointments that were never made.

`standby()` straight after `setStandby` was declined with `UnknownGroup`, on a loaded machine. By the code, the Rust client and `guildhall demo` can meet it too.

**Cause.** A standby files nothing when it consents. It first knows the group at the authority's `Follow`, which comes after `Appoint` has been answered. `Lag` begins with `endorse`, which needs a known group.

**Not a mend:** having clients take `UnknownGroup` for "not whole". A new owner calls `standby()` until it succeeds, and counts on the standby having filed her chain by then.
So the standby should file the chain when it consents, or at a `Lag` whose chain has its own consent.
