# K541, K542: TypeScript's wait for a handoff, when the source dies or is cut off

**Closed.** `clients/typescript/test/stranded.test.ts` runs both on real processes.

The carrying of parcels and the overruling of a rival branch had been ported from Rust, and never run. A real handoff passes its release in
a millisecond, so polling cannot cut the link there. The test's relays ask the source for its `/status` before they pass on each chunk between two servers,
and hold everything once it says `released`. Carrying and overruling worked. The waiting around them did not.

| Id | What happened | Cause | Mend |
|---|---|---|---|
| K541 | `moveTo` never ended (given up after 240 s) if the source died after the target's promise. | It went on for as long as the target said that it had promised, which a target does for good. Rust ends that loop by a second probe, which was not ported. | The question to the target is gone. The wait ends with `HandoffUnknown` once the order and then a smaller question have each had no answer for the time limit: 40 s, where Rust takes 20. A source that restarts within that is still carried for. |
| K542 | If the owner's client heard of the release while the servers could not talk, the group was stopped for over 20 s, and a member's write failed. | It then stopped carrying until its probe of the target had timed out. | It carries beside that probe, as Rust does. |

## The doubled wait

**Fixed.** The smaller question began only when the order's own time limit had passed. It now begins beside the order, at its first failure or silence, so the wait ends one time limit after that.
Asking all along, as Rust does, needs a second copy of the group, since an answer after the release would end the wait for the seals.

**Cost.** A source that is down for 20 to 40 s now gives `HandoffUnknown`, as in Rust.

**Test.** `an owner gives up on a dead source in time`, which was the expected failure.
