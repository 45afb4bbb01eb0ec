# K72: `stampede.toml` and `ceiling.toml` are void

**Open. No fix has been tried, and neither was run again for this entry.** A model that read the journal collected it.

Both runs end as void, because the lab's generator falls behind its schedule, so they vouch for nothing. [The last figures](fan-out.md) for
`stampede.toml` have the generator 3.5 to 5.0 s late and a join p99 of 4.2 to 5.6 s, where 0.1.0 has 0.13 s. Whether the lab's readers or the homes
take the cores has not been separated. That needs a quiet machine, with the lab and the servers on cores of their own.

Since joiners ask their hints, `stampede-direct.toml` is void too: see [what the mends cost](what-the-mends-cost.md#asking-the-hints).

**It has no expected failure.** A run is void when real cores are too few, so the outcome depends on the machine and on what else it runs. Such a test would pass
on a faster one with nothing fixed, and go on failing on a busy one after a fix. Simulated time does not count the processor's work.
