# K2809: the page shows a purged name or topic again after a restore

**Open.** A model found it while mending K2801. A former topic is purged, the page drops it, and a restore from before the purge brings its row back with the text, until the purger's device repeats the purge.

**Cause.** The page remembers purges only for messages. Whether a purge takes a name or a topic depends on whether that was in use, and after a restore it may be in use again, as verified state.

**Test.** "K2809" in `lost-channels.test.ts` is marked to fail.
