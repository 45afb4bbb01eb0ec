# K1022: `confirm-silence` did nothing

**Fixed.** Found on real processes by the tester of [the start rule and the lease](../decisions/the-start-rule-and-the-lease.md), a model, before any release had it.

Two replicas had restarted and were waiting. The command reached the third, and went by its memory. It now asks the witnesses anew. A first try, which gave up those with no answer in 20 s, still failed the tester's script.

Only that script shows it: CI has no test.
