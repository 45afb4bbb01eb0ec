# K2187: joins on a long haul are slower

**Open, not traced, and with no expected failure.** [The comparison with 0.6.0](../runs/0.7.0-against-0.6.0.md#near-the-end-of-070) has the figures. The first suspect is [the log's beat](../decisions/the-logs-pipeline.md), which saves processor time by waiting.
