# K904: `key sync` undoes a change of home

**Fixed.** Found by the tester of members' commands, a model. After any replacement of the key, `key sync` or `key replace` on a second device silently names its former home in every group again.

**Cause.** A new key clears the home, so `announce_keys` names the device's own whenever the roster has another. Both libraries do.

**Fix.** Only the client of a replacement names its home. Naming it whenever the roster has none lost, since that would undo `home clear`.

`key replace` still names the replacing device's home, and now says so. A change of home takes no phrase, so nothing tells the user's own from a thief's, and a replacement must undo a thief's. The script's story `BY=replace` therefore still fails.

**Test.** `key_sync_on_another_device_undoes_no_change_of_home` in `crates/guildhall/tests/cli/stolen_devices.rs`.
