# K904: `key sync` undoes a change of home

**Open.** Found by the tester of members' commands, a model. After any replacement of the key, `key sync` or `key replace` on a second device silently names its former home in every group again.

**Cause, by reading.** A new key clears the home, so `announce_keys` names the device's own whenever the roster has another. Both libraries do.

No fix has been tried yet. The expected failure is in `crates/guildhall/tests/cli/stolen_devices.rs`.
