# K43: small promises of the command line

**Found by** the tester of the clients and an earlier one, both models.

| How it showed | Fix | Test, seen to fail without it |
|---|---|---|
| Of several first `join`s at once, all but one failed with "File exists" | The losers use the winner's key | `first_joins_at_once_share_one_key` |
| `tail --light --no-follow` printed comings and goings, since a session catches up in full in any mode | `tail` leaves them out itself, and its cursor leaves them to a later full one. Passing the mode on, as first tried, changed nothing. | `a_light_tail_that_does_not_follow_skips_comings_and_goings` |
| U+200E, U+200F and U+061C were printed raw | They are escaped | `a_line_has_no_mark_of_direction` |
| A full chain said "try again" or "make it smaller" | `Error::ChainFull`, before anything is signed | `a_full_chain_is_called_full` |
| A user whose home had a new key went direct for good, and was not told | A warning names the cause and the command | `a_user_whose_home_has_a_new_key_is_told_so` |

The ignored SIGTERM is with K37, and the link with one dead invite with K25.

**Scripts.** The testers' `clients/19`, `older/10` and `older/54`.
