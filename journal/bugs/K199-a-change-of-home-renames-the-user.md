# K199: `home change` renames the user, where only homes reach the authority

**Fixed.** `home change` writes a `SetHome`, which has no name ([turns](../decisions/turns.md)). The profile keeps none, and `--as` does nothing. What follows is from before that.

Found by the tester of the clients, a model, on real processes, with a control that passed. The fix of K149 caused it.

**How it showed.** A member's `join` on a second device got no answer, and her home died. `home change` replaced her pseudonym by her handle, with a warning. On a device that had seen an older name, it committed that one in spite of `--as`.

**Cause.** The name in a join is the user's only if that join admitted them. And the name last seen came before better sources.

**Fix.** The order is now: the roster through the former home, the name last seen, `--as`. A join's name is never used.
Asking for `--as` whenever the roster cannot be read was not built: it would fail every such move from a dead home, also for users with one device. So with a dead home, the name last seen is still written, with a warning, as the manual says.

**Taken back.** `--as` first came before the name last seen. The model that tested the fix gave it for one group, as the command asked, and it replaced a pseudonym in another.
That is worse than one's own older name coming back. So the first tester's variant with `--as` still gets the older name, with the warning.

**Open.** That variant is the expected failure `a_change_from_a_dead_home_does_not_bring_back_a_name_that_another_device_has_changed`. Also, a profile of 0.3.0 has seen no names, so `--as` goes to
each of its groups that cannot be read. Both need an entry that changes the home alone, which is a new kind of commit.

**Tests.** `a_change_of_home_takes_no_name_from_a_join_that_got_no_answer` and `a_change_of_home_does_not_bring_back_a_name_that_another_device_has_changed` in the command line's `homes.rs`. Both failed before.

**Cost.** A dead former home is waited for in each group that only homes reach. With one group the command took 4.4 s in place of 2.1 s if that home refused connections, and 41 s in place of 21 s if it was silent.
