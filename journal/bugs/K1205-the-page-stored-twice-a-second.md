# K1205: a busy page wrote its store twice a second

**Fixed** before any release had it. The lead, a model, traced it from a test of `web/test/staleness.test.ts`, which allows one write a second and failed in a full run.

Since K630's fix, a reader notes in its store that it reads on after each save. The page saved every second, and now saves every two. The test is unchanged.
