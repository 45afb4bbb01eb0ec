# K1113: a move from a silent home hides the new one

**Open. Only its repair by `key sync` is fixed.** Found by the tester of replaced keys, a model. The phone left a home that was down, and joined a group. A device restored from the former home replaced the key with exit 0, and the phone wrote on.

**Cause.** A former home was told of the move once, and never again.

**Fix.** `key sync` tells the former homes too, and the warning of `home change` says to run it. A dead former home costs it one time-out and a warning.

**Open.** Without that `key sync` the bug stands. Telling them at each join was weighed, and would make every join wait for a dead home. Still to try: a replacement is in doubt if a roster names a home that it has not read.

**Tests.** `key_sync_tells_a_former_home_of_a_move_that_it_missed`, and the expected failure after it, in `crates/guildhall/tests/cli/stolen_devices.rs`.
