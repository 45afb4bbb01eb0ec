# K756: a new device with no home replaces a key by the stolen one

**Open.** Found by the tester of limits, a model (the case `limits/12`). `key replace` says that the key is replaced, and both devices then hold the same one.

**Cause, by reading.** It knows no group, so it asks nobody and picks number 1 again. A group that refuses the key is not saved.

No fix has been tried yet. The expected failure is in `crates/guildhall/tests/cli/stolen_devices.rs`.
