# K757: a replacement misses a group that a restored home has forgotten

**Open.** Found by the tester of the page, a model. It reports success, and the old key still writes there. The command line does the same.

**Cause, by reading.** Nothing tells a client that the list in its vault is not whole.

No fix has been tried yet. The expected failure is in `crates/guildhall/tests/cli/stolen_devices.rs`.
