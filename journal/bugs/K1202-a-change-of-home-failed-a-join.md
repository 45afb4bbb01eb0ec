# K1202: a change of home that waited for a silent server failed a join

**Fixed.** The lead, a model, found it by playing all the older cases. `field/10` failed in one run of two, on a busy machine.

**Cause.** `home change` kept `home.lock` to itself until it had tried every group. Since [K794](K794-a-stopped-command-hangs-others.md), a `join` gives up on that lock at its `--timeout`.

**Fix.** Once the profile names the new home, the change only shares the lock. A join then names that home itself, and another change still waits.

**Test.** `a_change_of_home_that_waits_for_a_silent_server_holds_up_no_join`, seen to fail first. The case passes with and without its trigger.
