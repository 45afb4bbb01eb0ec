# K905: a new key can drop the home from the roster

**Open.** Found by the tester of the operator's tools, a model. If the group is blocked or down, the key is replaced without the device, and the roster then has no home. After a handoff `server retire` succeeds, and that member loses the group.

**Cause, by reading.** A new key clears the home, and only a write of the user names it again.

No fix has been tried yet. The expected failure is in `crates/guildhall/tests/cli/stolen_devices.rs`.
