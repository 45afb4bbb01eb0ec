# K2380: a dead source was once given up late

**Open, not traced, and with no expected failure.** TypeScript's `an owner gives up on a dead source in time` allows 11 s for a time limit of 10. It failed once in a full CI, where the whole test took 13.9 s.

Of 45 more runs, 16 beside CI took 10.01 to 10.03 s, and 29 on a starved machine took 9.8 to 10.6, while Node paused for up to 0.9 s. So a pause of the machine is likely, and not shown.

By reading, the client could also be late by itself. The wait counts from the first trouble that it notices, and not from the death. After `PartlyDone`, `handOff` waits for `endorse`, for up to 5 s.

A limit of 30 s, with the same factor, passed 16 runs. It was not taken: a second reader pointed out that it would let this very delay pass, whatever its cause. To go on, have the test print its error and its time.
