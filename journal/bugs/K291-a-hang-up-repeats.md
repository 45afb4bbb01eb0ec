# K291: `tail --resume` repeated after a hang-up

**Fixed.** Found by a model that used the command line as a member would.

**How it showed.** After a closed terminal, the next `tail --resume` showed up to 2 s of messages again.

**Cause.** Only SIGINT and SIGTERM were caught. `join` caught none, so any signal while it printed did the same.

**Fix.** SIGHUP ends every command as SIGTERM does, unless it is ignored, since catching it then would defeat `nohup`. `join` prints through the loop of `tail`.

| Option | Why not |
|---|---|
| Save after every event | A sync and a whole state for each, 20 times a second in a busy group. A signal between the print and the save would still repeat. |
| On SIGHUP, save and go on | A tail that writes to a file would outlive its terminal. |

SIGKILL and a power cut still repeat what was printed since the last save. No order of a print and a save avoids both a repeat and a loss.

**Test.** `a_tail_that_is_hung_up_on_keeps_its_place_and_under_nohup_goes_on`, in `crates/guildhall/tests/cli/resuming.rs`.
