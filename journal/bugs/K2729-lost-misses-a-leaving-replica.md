# K2729: `--lost` misses a replica that is leaving

**Open, not traced, and with no expected failure.** A tester, which was a model, met it in 2 of 17 runs. Voters in the zones a, a and b were being moved to a, b and c, and b crashed. After `server replicas --lost 2`, a log that the leaving replica led stayed stuck, also after a second try.

The likely cause: the operator's word goes to the replicas of the config, which no longer lists that one, and only the best log may overrule. Sending it to the lineup was not tried. The stop that called for `--lost` there was K2416, which is mended.
