# K96: a running `tail` put its group's old name back

**Fixed.** Found by the second tester of the clients, a model. 0.3.0 has it too.

**How it showed.** With a `tail` running, `settings Team --name Archive` was undone in the profile within 2 s. Once another group had been renamed to Team, `send Team` posted to the archived one, and exited 0.

**Cause.** Every save wrote the name from that command's last snapshot, however old.

**Fix.** The profile keeps each name with the size of the group-wide stream at which it was seen, and the later one wins. A fork sets that size back.

**Not taken.** Writing a name only once for each snapshot: a long `history` would still write a stale one when it ends.

**Test.** `a_running_tail_does_not_put_a_groups_old_name_back`, seen to fail. The tester's script passes, with and without its control.
