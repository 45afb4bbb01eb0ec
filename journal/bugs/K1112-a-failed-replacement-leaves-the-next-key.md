# K1112: a failed replacement leaves the next key

**Fixed for a device that is offline. Open for one that is cut off midway.** Found by the tester of replaced keys, a model. A `key replace` that reached nobody left the phone with the key that the laptop chose next. After two tries the phone had a later one, and locked the user out.

**Cause.** A key follows from the phrase and its number, and nobody had heard of that number.

**Fix.** In both clients a replacement fails, and gives no key, if it has asked and neither a home nor a group has answered. `key restore` with no home now also fails if all its groups are silent.

**Open.** A device that gets an answer, stores its key, and dies or loses the network before anybody takes it, still holds the next key. So does one with no home and no group to ask. Weighed and not tried: a random step, which can still leave the stolen key the higher; numbers from the clock, which need another bound on what an authority is believed; and having a server take the certificate before the key is handed over, which looks best but changes the libraries' contract.

**Tests.** `a_replacement_that_nobody_answers_leaves_the_device_no_new_key` in `crates/guildhall/tests/cli/stolen_devices.rs`, and its like in `clients/typescript/test/recovery.test.ts`. The expected failure is in `crates/client/tests/client/keys.rs`. `what_waits_when_a_key_is_replaced_goes_once_the_new_key_is_announced` had replaced a key with nobody answering, and now has a second group that does.
