# K51: `status` and `/health` are wrong

**Open. No fix has been tried.** Found by the testers of the operator's procedures and of greedy callers, both models, with their scripts
`operator/08`, `operator/12` and `stress/14`.

## How it shows

A replica whose link is slower than the writes says that it serves while it is over 10 s behind. On real processes, `status` exits 0 for a
server that is not running, if another answers on its operator port. And beside eight callers that keep their connections, `/health` gives
no answer.

## Cause

`replica/src/upkeep/apply_lag.rs` compares what is applied with the replica's own last entry, and not with the leader's. `status` compares
the replica's number and not the server's key (`guildhall/src/commands/status.rs`). The operator port has eight places, and closes no idle
connection (`serve/operator.rs`).

## Expected failures

- `status_does_not_take_another_server_on_its_port_for_its_own`, in `crates/guildhall/tests/known/operator_port.rs`
- `monitors_that_keep_their_connections_do_not_shut_the_operator_port`, in `crates/guildhall/tests/known/operator_port.rs`
- `a_replica_whose_link_is_slower_than_the_writes_does_not_say_that_it_serves`, in `crates/server/tests/known/lagging_replicas.rs`

No test asks that a peer which cannot be reached be named.
