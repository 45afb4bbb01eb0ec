# K251: replicas that swapped addresses never found each other

**Fixed.** Found by a model that tried other systems' bug reports.

**How it showed.** Two replicas came back at each other's addresses, and DNS followed two seconds later. Nobody served until they were restarted.

**Cause.** Replicas prove one key, so the connection to the wrong one was sound and stayed in use. The log refused each letter on it, and the name was never looked up again.

| Option | Verdict |
|---|---|
| The log closes an address's connections when the wrong replica answers | It misses a wrong connection on another lane, whose calls name no replica. A fellow's word that it holds a tenure could then come twice from one. |
| **The TLS handshake names the replica, and another refuses it** | Built. It covers every lane, and costs a call nothing. |

The test is `a_name_that_led_to_another_replica_is_looked_up_again_on_every_lane` in `net/tests/slow_names.rs`.
