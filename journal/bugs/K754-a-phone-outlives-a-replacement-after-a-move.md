# K754: after a change of home, a stolen phone outlives `key replace`

**Open.** Found by the tester of a season of use, a model (the case `season/01`). The laptop changes home, the phone then joins a group, and the laptop replaces the key. That exits 0, and the phone still writes there.

**Cause, by reading.** The former account stays open, so the phone goes on depositing there. A replacement reads only the present vault.

No fix has been tried yet. The expected failure is in `crates/guildhall/tests/cli/stolen_devices.rs`.
