# K198: overlapping commands undo a change of home or of name

**Fixed.** `name` writes a `SetName`, and `home change` a `SetHome` ([turns](../decisions/turns.md)). `name` no longer takes the lock. What follows is from before that.

Found by the tester of the clients, a model, on real processes, with a control that passed. Release 0.3.0 has it too.

**How it showed.** With `name` started within 80 ms of `home change`, both exited 0, and one was undone in 5 of 40 tries. With two of `home change` it was 1 of 40. The new test showed it for a `join` too.

**Cause.** Each reads the home or the roster's row, and writes a whole profile later. Nothing kept them apart.

**Fix.** A change of home takes `home.lock` for itself. `name`, `join` and `group create` share it, and `join` lets go before it prints, so a pager holds nobody up.
The tester also saw, by reading, that any command could write the former home back while it updated that home's addresses. It now writes only if the file is unchanged, under the profile's lock. That part has no test.

| Option | Why not |
|---|---|
| The profile's one lock | Every command's saving would wait for the network. |
| Entries that set only the name or only the home | It changes the wire. So between two devices the later write of a profile still wins whole. |

**Test.** `commands_that_overlap_a_change_of_home_undo_nothing` in the command line's `homes.rs`, which failed before. The tester's script now has 0 of 40 both ways.

**Cost.** Those commands wait for a change of home to end, and it for them, with a note. `--timeout` does not limit that wait.

**What remains.** A change of name on one device, which has read the roster before a change of home on another and lands after it, brings the former home back. Both exit 0.
The expected failure is `a_change_of_name_on_one_device_keeps_a_change_of_home_on_another` in the command line's `late_names.rs`. On one device, see [K219](K219-a-late-name-undoes-a-home.md).
