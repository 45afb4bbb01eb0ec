# K219: a change of name that lands late brings the former home back

**Fixed.** A `SetName` has no home, and a later change of home ends its turn ([turns](../decisions/turns.md)). What follows is from before that.

Found by the tester of the clients, a model, by reading. A later tester of the clients, a model, showed it on real processes. Release 0.3.0 has it too.

**How it showed.** An honest home paused, or lost its link to the authority, between the snapshot and the write of `name`, which was then interrupted. `home change` exited 0, and the roster named the new home.
The former home came back and passed the entry on, so the roster named it again, and it could read for the user. That was 6 runs of 20 in a sweep of the moment, 7 of 10 on 0.3.0, and 0 of 10 as a control.
The entry must arrive within its two minutes.

**Cause.** `SetProfile` bears the home as well as the name. [K198's lock](K198-overlapping-commands-undo-a-home.md) ends with its process. An unanswered join is saved, so that `home change` can say that it may still arrive,
but an unanswered change of name is not.

**Expected failure.** `a_change_of_home_is_not_done_while_an_unanswered_change_of_name_can_undo_it` in the command line's `late_names.rs`. There `name` exits 7, while a relay holds its write.
