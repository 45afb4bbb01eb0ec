# K444: what the clearing of a raid left

**Fixed**, before any release. A model that wrote none of it tried moderation from the manual, on real processes, and then read it.

| Found | By | Now |
|---|---|---|
| `clear-raid LINK` paused only the link's invite to that stream. Any member could still use the leaked link to enter its hidden circle, and read it. | A run | It pauses them all, and warns of one that it may not |
| Slow mode refused `home clear`, so the unwanted home kept reading for up to a day. After a thief's change of home, `key replace` failed, and said that the old key might still work. | A run | A change of home is not slowed. It has no text, and leaving and joining always made one. |
| A repeat with `--since 20m` begins later, so it missed the first raiders, and reported success | Reading | The command prints the time that it took, before it writes and with an error that asks for a repeat. It cannot tell a repeat from a new raid. |
| An owner's purge cites no slot. If their step down came first in the same request, it was refused with `NoSuchTarget`. | Reading | A purge that cites nothing counts as an old one |

These held: a `clear-raid` of 13,645 texts, 600 of them of 60 KiB, during a handoff and after a declared loss had undone an earlier one; warrants through a home across changes of owner and guard;
and a moderator's large purges and retention in a group from 0.4.0. An `Own` over 1,024 messages of 60 KiB took 21 to 24 ms, just after they were written. It was not timed on a cold disk.

## A new name by coming back

**Fixed** after 0.5.0. Under `--slow 1h` the case `limits/24` left and joined ten times, and so published ten names. The fold meters `SetName`, but not the name in a `Join`.

The authority now counts a former member's named join as a change of name, and refuses it with `SlowMode`. That is a rule of admission: in the fold it would make audits refuse older history.
Counting first joins too was rejected, since a newcomer could then not mend a typing error. The cost is that whoever has just renamed or returned, and leaves, must wait or come back with no name.
A standby does not count these, so a rescue allows one more. The test is `coming_back_under_a_new_name_counts_as_a_change_of_name` in `whole/doors.rs`.
