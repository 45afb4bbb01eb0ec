# K755: a full vault leaves a stolen key working

**Open.** Found by the tester of rules and guards, a model (the case `guards/04`). After ten replacements in 100 groups the vault takes no further group, so the next replacement on a new device misses it.

**Cause, by reading.** Each replacement seals every note anew, and the old copies never go.

No fix has been tried yet. The expected failure is in `crates/protocol/tests/protocol/keys.rs`.
