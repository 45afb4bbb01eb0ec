# K310: a running `tail` skipped messages after a change of home

**Fixed.** It was never released. A tester, a model, found it by reading the mend of [K217](K217-a-tail-keeps-the-former-home.md), and showed it on real processes.

**How it showed.** Only homes reach the authority, and the old one is dead. The user changes their home, and checks with `tail --no-follow`, which shows the message "during". The tail that had been running all along
came back 20 s later, and printed "before" and "after", with no sign of a gap.

**Cause.** To get a new client it loaded the group from the profile again. The read positions there are the furthest of all commands.

**Fix.** `Account::reopen` keeps this run's own state, and takes from the file all but its read positions.

A tail that could go direct never noticed the change, and advised the `home change` that had just been made. It now looks at the profile each time that it has caught up, and that warning is left out once the home is another.

**Tests.** `a_tail_that_follows_a_change_of_home_skips_nothing_that_another_has_shown` and `a_tail_that_went_direct_moves_to_the_new_home_with_no_warning`, in the command line's `homes.rs`.
