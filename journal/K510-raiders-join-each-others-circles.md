# K510: raiders who join each other's circles fill their group's memory

**Open.** Found by reading, by the model that built [the quotas](quotas.md). The expected failure is in `crates/server/tests/known/greedy_users.rs`.

No quota counts a join. Each of 5,000 raiders may own one circle and be in 1,024, which is 5 million rows of 352 bytes. By calculation that is a group's whole share on a server with under 5 GiB, and honest joins then get `Full`.
Other groups go on, and a ban gives the room back. The test shows it with 100 raiders and 8 MiB.

| Option | Why it was not built |
|---|---|
| Count a circle's join against its author | A newcomer in `firehose.toml` joins 251 circles at once, and must pass. That still leaves a raid 440 MB, and gives every joiner a tally. |
| Cap the members of a circle that a newcomer owns | It would work. But the refusal must be the one that an absent circle gives, and so must be decided in the log, where quotas are not. |
