# K95: One host's clock purged everything

**Found by** the tester who checked a record of clients' requests, a model.

**How it showed.** One host's wall clock and monotonic clock leapt 40 days together, as a virtual machine's can. Within 12 s all 20 messages of a group with a retention of 30 days
were purged on all three replicas, and `status` showed nothing.

**Cause.** Each replica added whatever its monotonic clock said had passed, and took up any later time that it heard. So agreed time was the greatest of three monotonic clocks.
Only wall clocks were doubted.

**Fix.** The time is read every second, so a step of 3 s or more is a leap or a stall. It is not counted. If it was real, a peer's time or two wall clocks make up for it, by the usual rule.
Until a peer has been heard, a leader dates no command. A clock that runs fast does the same harm in small steps, so each letter bears its sender's uptime, and a replica slows to the pace of
the faster peer that it hears (`crates/log/src/pace.rs`).

| Option | Why not |
|---|---|
| Refuse a peer's time that is over 10 minutes ahead | The leader's own leap would still date entries, and smaller leaps would add up. |
| Treat a long step as a stop of all replicas | Two hosts that leap together by under 7 days could be believed. |
| Never run ahead of the wall clocks | Time must run on when they are reset. |

**Tests.** In `crates/log/tests/log/time.rs`, `a_host_whose_monotonic_clock_leaps_with_its_wall_clock_does_not_advance_time` and `after_all_replicas_have_stalled_...`, and the unit test in
`crates/log/src/time.rs`. All were seen to fail without the fix. The tester's script passes for each host, and so does its control.

**Cost.** 4 bytes in each letter. A server whose replicas were all paused for over 10 minutes now needs `confirm-time`, as a suspended one did. A fast clock can still gain up to 20 s, which is then lost again
at a sixteenth. One that begins to run fast while it hears no peer is not slowed, which takes two faults.
