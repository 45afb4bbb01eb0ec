# K1983: tails lag on the long haul

**Open, and not traced.** It is a regression. [Against 0.6.0](../runs/0.7.0-against-0.6.0.md), `long-haul.toml` missed its budget of 300 ms for the tails' lag in three runs of three, with 1.2 to 2.6 s. 0.6.0 met it each time.

With seed 1799563937, side by side on a busy machine, `d4c57eb7` had 644 ms and a build of about `ef652a98` had 133. So it is not steady, or has two causes.
The suspects are the rate of a link in `flow/src/link_rate.rs`, the lab's own changes, and [agreed heads](../decisions/agreed-heads.md), which the three runs had and which is withdrawn. It has no expected failure.
