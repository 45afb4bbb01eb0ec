# K1941: a stored key is called not replaced

**Fixed,** in both libraries. Found by a tester, a model, on real processes.

**How it showed.** One group was cut off from the home. `key replace --timeout 3s` said that the key was not replaced, and the device's key was then refused everywhere.

**Cause.** A home stores the key, and then holds its answer for up to 3 s for silent authorities. The client took no answer for a no.

**Fix.** After no answer it reads the vault, and goes on if the key is there. If that fails too, the command no longer says that nothing happened, and says to repeat it.

**Test.** `a_replacement_that_the_home_has_stored_and_not_confirmed_in_time_is_not_called_undone`, and its like in `recovery.test.ts`.
