# K1566: edges of addresses, arguments and bans

**Fixed.** Found by a tester of deployments, a model, on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Behind a translator, all IPv4 users shared one quota. | `64:ff9b::/96` counted as one household. | The IPv4 address inside counts. | `host/src/origins.rs` |
| A crowd whose router forgot its connections was out for three minutes. | The dead ones still counted. | At the quota, those that the kernel has resent four times over 5 s are closed. That needs no probe, since a user calls again only after missing a frame. | Only the tester's script, which drops packets and needs root |
| With eight IPv6 addresses, IPv4 was never tried. | The list was cut before its families were mixed. | They take turns. | `net/src/resolver.rs` |
| nginx admitted 47 people from one address. | Over HTTP/2 it counts requests. | The limit allows 22 for each tab. | Only the tester's script |
| `--replicas` refused a blank or a CR, and any argument a byte-order mark. | | They are dropped. | `cli/offline.rs` |
| A ban by name downloaded all 10 MB of a group's messages. | It looked for former names in every slot. | Headers count messages, so it skips each stretch that has nothing else. | `client/history.rs` |

**What is left of the ban.** Where more than one slot in 16 is a join or another change, it still reads them all, as in the tester's group of 6,000 with 30,000 messages. That takes a window which skips messages with proof. A whole key avoids the search.
