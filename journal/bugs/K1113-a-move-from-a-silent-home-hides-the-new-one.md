# K1113: a move from a silent home hides the new one

**Fixed wherever anybody who knows can be heard.** Found by the tester of replaced keys, a model. The phone left a home that was down, and joined a group. A device restored from the former home replaced the key with exit 0, and the phone wrote on.

**Cause.** A former home was told of the move once, and never again.

**First fix.** `key sync` tells the former homes too, and the warning of `home change` says to run it. A dead former home costs it one time-out and a warning.

**What that left.** Without that `key sync` the bug stood. Telling them at each join was weighed, and would make every join wait for a dead home. Still to try: a replacement is in doubt if a roster names a home that it has not read.

**Tests.** `key_sync_tells_a_former_home_of_a_move_that_it_missed`, in `crates/guildhall/tests/cli/stolen_devices.rs`.

## Both were built

- A profile remembers that a former home is untold, and tries again after each join, founding and change of home. Only an untold one is called, so a home that was told and then closed costs nothing. Telling all of them at each deposit, in the libraries, lost: the home that was left would see each later join. An app repeats `tellFormerHomes`.
- A replacement first reads the user's row in each group, under the latest key. A home there whose vault it has not read is a doubt.

The new key clears that home from the roster, so a plain doubt would have let the second try succeed. The home is therefore noted, with no address, in the same deposit as the certificate. The note ends when its address is learnt, or by `--all-listed`.
A page that can read a roster only through a home that it does not name counts that as such a home.

**Cost.** A snapshot of each group in a replacement. While a former home stays untold and silent, each join ends with its time-out and a warning.

**What nobody can know.** The former home was down at the move and at every later join, and no group that it lists names the new home. All whom the laptop can ask then hold what they would had the phone never moved. The phone has warned each time.
Such a group still gets the key if its server has another of the user's ([K1116](K1116-a-server-forgets-a-key-that-came-by-a-join.md)).
A group that is silent for the first try, and then takes the key from a home, also no longer shows the other home to the second.

**Tests.** `a_move_that_the_former_home_missed_hides_no_group`, `a_home_that_only_a_roster_names_holds_up_every_replacement`, and its like in `clients/typescript/test/recovery.test.ts`.
The silent group was since shown on real processes, and is **open**. Its expected failure is `a_home_that_only_a_silent_roster_named_holds_up_the_next_replacement`.
