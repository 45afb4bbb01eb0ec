# K59: Ordinary set-ups fail

**Fixed.** Found by testers, models, with their scripts `operator/11`, `older/31` and `older/32`, and by the independent check. All three scripts pass.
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

## Two later finds

The tester of the limits, a model, found both.

**A handoff to a server behind a balancer did not end** once the round trip was 10 ms or more. 0.3.0 has that too. A request's fragments are spread over a pool of
connections, which lead to different replicas, so none had the whole. Such a server now passes fragments on to the leader of the copy's log.

| Option | Verdict |
|---|---|
| No pool, or no fragments, for an address that is listed again | It leaves out sources of 0.3.0, and a lossy link needs the pool. |
| Gather at a replica that the request's number names | That one may be dead. |
| **Gather at the leader** | Chosen. No copy moves without one. It costs a hop, and the leader checks all signatures. A request that a change of leader splits is sent again after 10 s. |

The two tests of `crates/server/tests/server/balancers.rs` were seen to fail without the fix. Through stock nginx's `stream` module, on a busy machine, 20 MB did not arrive in 45 s
at 20 ms. With the fix they took 4.4, 2.9 and 5.3 s at 10, 20 and 80 ms. At 20 ms they took 4.2 s from a source of 0.3.0, 2.7 s with the leader of the first log killed, and 11.6 s with it frozen.
A proxy that only delays bytes did not show the bug: a pool grows by the time that a connection takes to open.

**On a kernel without IPv6**, the `[::]` that `server init` writes could not be bound. The listener now takes `0.0.0.0` there. Deciding in `server init` would
go wrong for a config that is written on another host. `a_listener_on_every_interface_needs_no_ipv6_in_the_kernel` plants the kernel's error. No such kernel was tried.

## A balancer with three addresses

**Fixed. Found by** the tester of the homes' third fixes, a model. `public_addresses` had three that each led to any replica, as a balancer with one in each zone has. At 20 ms, 18 MB had not arrived after 60 s. 0.3.0 fails too.

**Cause.** The fix above took "as many addresses as replicas" for "no balancer". A server cannot see where an address leads.

**Fix.** Fragments go on to the leader unless the public addresses are the replicas' own. Gathering there always would need no rule, but would make every server pay.

**Cost.** A server with a separate public address for each replica, as behind NAT, now also pays the hop, and its leader checks all of a copy's signatures. That was not measured.

**Test.** `a_handoff_ends_at_a_balancer_with_an_address_for_each_replica`, in `balancers.rs`, was seen to fail without the fix, as was the tester's script. That now takes 1.3 s, like its control.
It took 1.9 s from a source of 0.3.0, and 1.5 to 1.9 s with each of the target's replicas in turn killed during the handoff.
