# K794: a stopped command hangs the profile's others

**Fixed.** Found by the tester of the limits, a model: the case `limits/21`.

After Ctrl-Z on a `tail` during a save, `send --timeout 3s` committed its message and never ended. A stopped `home change` hung `key replace`.

**Cause.** The profile's locks were waited for with no limit.

**Fix.** A wait ends at `--timeout`. A command saves several times, so it waits only once for a lock that stays taken. One that cannot save keeps its own exit code, and warns. One that cannot hold the home does nothing, and exits 1.
A limit alone would cost each command 20 s and its save while the `tail` was stopped. So Ctrl-Z is also put off while the short lock is held. Blocking the signal would not do, since another thread would take it.

**Costs.** A waiting command polls every 2 ms. A `join` beside a slow `home change` then failed where it had waited, which is [K1202](K1202-a-change-of-home-failed-a-join.md).

**Test.** `no_command_waits_for_a_lock_past_its_time_limit`. Only the case tries Ctrl-Z itself.
