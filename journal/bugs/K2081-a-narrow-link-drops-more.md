# K2081: a narrow link drops more

**Open, and not traced.** It is probably a regression. It has no expected failure: the model in `flow/src/link_rate.rs` offers an even load, and keeps its queue short.

In one valid run of `crowded-home.toml` at `7e3710cc`, on 32 quiet cores, every gate held and the p99 around the switch was 358 ms, as before. But the calm joins' p99 was 1,130 ms, and the link dropped 7,439 of 275,000 packets.
[An earlier build](../decisions/a-rush-never-collapses.md#figures) had 334 to 358 ms. No valid run of `c348da2e` was made beside it. In two pairs of void runs, that build dropped 370 packets for 1,199, and 2,666 for 2,964.

The suspects are the fixes of [K1983](K1983-tails-lag-on-the-long-haul.md) and [K2182](K2182-longer-round-trips-looked-like-a-full-link.md). The first finds a full link later, and bounds how far short delays may cut it. The second may give up a limit that is true.

**Next.** Log the limit and each of its changes in that run, beside the queue's drops.
