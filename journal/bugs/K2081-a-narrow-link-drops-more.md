# K2081: a narrow link drops more

**Open, and not traced.** It is a regression. It has no expected failure: the model in `flow/src/link_rate.rs` offers an even load, and keeps its queue short.

In one valid run of `crowded-home.toml` at `7e3710cc`, on 32 quiet cores, every gate held and the p99 around the switch was 358 ms, as before. But the calm joins' p99 was 1,130 ms, and the link dropped 7,439 of 275,000 packets.

| Two valid runs in turn, on a shared machine | `c348da2e` | `7e3710cc` |
|---|---|---|
| Packets dropped | 61 | 7,332 |
| Joins' p99 in calm; around the switch; their median, ms | 319; 507; 33 | 509; 256; 13 |
| Their p99 in the first 5 s, at one message a second | 147 | 448 |

**Guess.** One message's frames overflow the queue, and it has drained before the next. Such a burst makes too few writes that are 60 ms late, so since [K1983](K1983-tails-lag-on-the-long-haul.md)'s fix no limit spreads it. [K2182](K2182-longer-round-trips-looked-like-a-full-link.md)'s fix may also give up a limit that is true.

**Next.** Log the limit beside the queue's drops. Retransmissions that come together may be the missing sign, since phones' losses do not.
