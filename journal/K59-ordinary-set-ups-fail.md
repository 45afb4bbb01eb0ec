# K59: Ordinary set-ups fail

**Partly fixed.** Found by testers, models, with their scripts `operator/11`, `older/31` and `older/32`, and by the independent check. All three scripts pass.
Only the first has a control.

| Set-up | Cause | Fix | Test, seen to fail without it |
|---|---|---|---|
| Behind stock nginx the page got no snapshot | nginx holds an open answer back | Answers carry `x-accel-buffering: no` | `a_tail_asks_a_reverse_proxy_not_to_hold_it_back`. The script runs nginx itself. |
| Behind one TCP balancer, a frozen replica failed a third of all commands | Callers took one address for one replica, and kept to one connection | The server lists the address three times. `Hint::ways` gives each listing connections of its own, in clients, homes and a handoff's source. | `a_frozen_replica_behind_a_balancer_fails_no_join_write_or_handoff`. TypeScript: "a balancer's address gives one connection for each time that it is listed". |
| Replicas whose names have only IPv6 addresses never met | `server init` wrote `listen = "0.0.0.0:…"` | For a name it writes `[::]`, which is bound for both families | The config's test of that advice. By hand, in a network of three such names, `status` exits 0 where it exited 3. |
| The program advised adding two replicas to one, and then did not start | The number is part of a log's stamp | The advice is gone, and the refusal names both numbers and the way back | `a_server_of_one_replica_that_is_given_two_more_says_why_not_and_keeps_its_accounts` |
| Idle replicas 300 ms apart elected without end | An idle log forgot the round trip, so its waits shrank below it | It measures the round trip until it rests | `replicas_that_are_300_ms_or_more_apart_keep_their_leader`: 60 seeds, up to 2 s apart |
| systemd gave the unit up after five quick failures | Its default | `StartLimitIntervalSec=0` | None. It was not tried under systemd. |

## Options

- **Growing one replica to three** would be a new feature, so the set-up is refused. Its expected failure asked for growth, and the test above takes its place.
- **Trying any single address three times**, in the caller, needs no word from the server. But it would triple the requests at a home of one replica just when that is slow. Not built.
- **Stretching the waits by the quickest call ever** did nothing where the distance had grown since the start: 7 terms in two minutes, as before.
- **Measuring for as long as calls are slow** kept far logs from resting, with 1,351 requests a minute where 122 are allowed. The preferred leader took the distance for a queue, and declined the log.
  An idle replica now takes it whatever the queue.

## What it costs

Released clients still keep to one connection at a balancer. A read of history has a connection of its own, and waits 5 s if the balancer gives that to a frozen replica.
A log too far apart to rest sends up to 24 pings a second.

## Still open

The tester of the limits, a model, found two faults. Neither has an expected failure yet.

- A handoff to a server behind a balancer does not end once the round trip is 10 ms or more, 5 times of 5. 0.3.0 has that too. By reading, a request's fragments are spread over a pool of connections, which lead to different replicas. A port for each replica works.
- On a kernel without IPv6, the `[::]` that `server init` now writes for a host name cannot be bound. The error names the address, and the manual says what to write.
