# K758: the ninth replacement leaves a thief in a group that the user has left

**Open.** Found by the tester of limits, a model (the case `limits/22`). `key replace` exits 8, and the stolen key rejoins.

**Cause, by reading.** The fold takes eight certificates of a former member, and then keeps the last key valid.

No fix has been tried yet. The expected failure is in `crates/guildhall/tests/cli/stolen_devices.rs`.
