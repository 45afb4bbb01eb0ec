# K2380: a dead source was once given up late

**Fixed in part.** TypeScript's `an owner gives up on a dead source in time` allows 11 s for a time limit of 10. It failed once in a full CI, and not in 45 more runs. That run printed neither its error nor its time.

**Cause.** If the owner learns of the release just as the source dies, her call waits for the target, and ends with `PartlyDone`. After its time limit it tried once more to carry the seals, and then told the other servers of the chain. Each waited for the dead source. Staged, that took 16.0 s. That the one failure took this way is likely, and not shown: a pause of the machine would look the same.

**Fix.** The last try is gone, since carrying already runs beside the wait. The other servers are told during its last 5 s.

**Test.** The same test `also once she knows of its release`. Both now print the error and the time, and the limit is as it was.

**The rest.** With four times more work than cores, the first test failed again: 11.3 s, with `HandoffUnknown`. The limit counts from when the client notices trouble. In 18 such runs that came up to 0.83 s after the death, and the end always 10.0 s after that. The test's relays run in its own process, beside two other stories. So both tests have moved to `test/timed`, which runs after the others, with their limit unchanged.
