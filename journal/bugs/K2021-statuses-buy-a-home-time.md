# K2021: statuses buy a home time

**Fixed,** in both libraries. `false_waits::a_forged_word_…` failed at 15.6 s against 15 with [agreed heads](../decisions/agreed-heads.md), and fails without them for other seeds.

**Cause.** Bytes of a reply earn their request time, so that a slow link can finish. Statuses counted too. A forged word of overload has 78 bytes, and ten a second added 2 s to the 12 to 14 that are promised.

**Fix.** Statuses earn nothing. A home that sends an endless answer still doubles the limit, as the protocol says.

**Tests.** That one, now with eight seeds, and "a flood of statuses earns a home no time" in `routing.test.ts`. Both were seen to fail.
