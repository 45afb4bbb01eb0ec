# Pages of messages: what a stored read pays for joins

## The problem

Every window counted slots. In a rush a first screen was fifty joins and no message. One announcement under 60,000 joins took 61 pages to find. A reader who came back after 100,000 joins checked each one's signature,
for 39 s in TypeScript, although its tail would have skipped them all.

## What was built

Two more windows count messages. Their page is an ordinary span with skips between its slots, so floors, purges, warrants and the signed outline work as before. First screens, gaps and pages in both directions are all that one page.

| Choice | Taken | Not taken, and why |
|---|---|---|
| The skip | Subtrees, the last id, and the roots that changed: about 300 bytes over 100 joins. The next slot's id covers the count of messages, so that slot is the proof. | The tail's skip, with a header and all roots: 580 bytes, or 29 kB for a screen. A header is still sent before a change of settings, which would otherwise overwrite the root that a skipped change had left. |
| Subtrees at all | Kept | The authority's signed word for each id would halve a screen. But two readers with the same head could then hold different messages. |
| A page's ends | Its first and last slot are always sent | Ending in a skip needs a proof of the head, which is larger than a join, and a second notion of where a page lies. A floor is checked by the slot at it, too. |
| Finding message k | A search over the blocks' openings, which have the count and the settings' hash, along aligned subtrees so that probes repeat | An index of messages: rows to store, to copy in a handoff and to rebuild for old data. The price is that two changes of settings which undo each other may be passed over. No reader could tell in any case. |
| Sharing at the authority | Each skip between two messages is built once, and kept by its position. Slots always come from blocks, so a purge has nothing to invalidate. | A whole screen for each stream, to be patched at every commit and purge |
| At the home | Messages from answers and batches, and skips from answers. A request names two ranges. | Making skips from the trunk's ids: hashing at every home for every stream, to save a skip that crosses about once. Naming each run: 800 bytes up for each join. |

The rejected options were weighed on paper.

## Figures

`scenarios/extra/light-screens.toml`, against a copy with full tails. One build without link-time optimization ran both side by side on a busy machine, once, so only the ratios mean anything. Processor time includes 205 commits a second.

| 15,021 joins | Screens of 50 commits | Screens of 50 messages |
|---|---|---|
| Screens with fewer than 50 messages | not counted | 0 |
| Bytes to the client, for a join | 30,268 | **39,912** |
| Bytes of its answer on the trunk | 11,636 | 6,899 |
| Processor seconds: authority | 50.2 | **53.0** |
| Homes | 30.5 | 30.1 |
| Clients | 41.4 | 40.8 |

So a screen that is worth reading costs the user's link a third more, and the authority 5%. The difference in the profile is spread over lookups of blocks and skips, copying and hashing the page.
A message under *g* joins needs about log2(*g*) hashes in this tree, so the bytes fall only with a tree over messages alone, which is a new format.

One announcement under 60,000 joins is one page of two slots. From a cold start the authority read 303 kB of its disk for it.

## What went wrong

- A light session stops handing over commits of state at its first skip, so that a later full session repeats none. Once gaps skipped, a test lost its loss slot that way. Counting changes of settings as messages in the cursor would lose some for
  states that are already saved, and delivering them twice would break a promise. They come in `notices`.
- A later full session would have begun inside the first screen, with every join from before the user's own. What the very first screen skips is now not owed.
- A property test found that a late answer could put purged text back in a home's memory, if the purge had reached the home in an older page. It could not have been served.

## What remains

- The bound of 64 more other commits keeps changes of settings from making a join page without end.
- A home keeps 768 KiB of a stream's messages. Older pages of messages cross the trunk for each reader.
- A reader who skips sees no demotion, so hindsight does not hold a former moderator's purge against them.
