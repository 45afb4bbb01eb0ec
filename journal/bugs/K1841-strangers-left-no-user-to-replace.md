# K1841: strangers left no user to replace

**Fixed.** Found by CI, in `a_trunk_a_handoff_and_status_go_on_among_twice_as_many_strangers_as_fit`.

At the limit a user got in only in place of an idle user. Silent sockets and unknown servers pushed those out, and then each user was turned away for 4 s at a time. A handoff needs the owner to reach the target, so it was abandoned.

Such strangers now give way to a user while they hold most seats. Handshakes and known servers do not, and users still cannot take the last places.

| Unoptimized, six runs at a time | Failed | Longest |
|---|---|---|
| With that rule switched off | 3 of 24 | 35 s |
| With it | 0 of 48 | 3.8 s |

`strangers_who_hold_most_seats_give_way_to_a_user` fails without the rule.

**First guess:** [the new lobby](../decisions/a-line-for-each-crowd.md). The faulty rule is older. Whether the lobby made it show more often was not measured.
