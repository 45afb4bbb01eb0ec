# K511: taking one's own words back met the quota

**Closed.** The first retraction of a text is free, and counts for nothing. The tests are in `crates/server/tests/server/quotas.rs`.

Someone who rejoins a large group is a newcomer, so `retract --all` stopped after about 800, or at once if they had written much lately. Retractions could not simply be free, since the fold commits one again and again.

| Option | Verdict |
|---|---|
| A whole member's quota for retractions | Each raider could store 128 MiB of repeats. |
| The log frees those that purge something new | A checkpoint forgets short purged ranges, so each repeat would be new again after 10 s. |
| **The replica that reads the cited slot frees one that still has its text** | Chosen. It frees only one at a time for a slot, and counts the others itself. So repeats have a quota at each of the three replicas. |
