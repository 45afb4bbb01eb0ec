# K520: one dead name server cut a server off

**Fixed.** `checks/deployments/test_names.py` and `crates/net/tests/slow_names.rs` test it.

The system's resolver takes just over 5 s to pass over a silent name server. Servers and the Node client allowed a lookup exactly 5 s, and dropped the late answer. So no handoff worked, a restarted replica stayed out, and nothing said why.

| Option | Verdict |
|---|---|
| A limit of 15 s | Three name servers or a search list pass that too, and each connection still waits. |
| A resolver library | It would ignore `nsswitch.conf`. |
| No limit of ours, one lookup for each name, and its last addresses after 250 ms | Chosen. Keys are pinned, so an old address costs only time. It also replaces the replicas' own four places. |

Node only starts its limit after the lookup. It makes few connections, so it remembers nothing.

Three callers each dropped the reason for a failed call. It is now kept where the connection fails, with the path, and no caller passes it on. Only replicas' failures are logged, since a stranger can name any number of other addresses.
