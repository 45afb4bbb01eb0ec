# K770: a retracted message is posted again

**Found** by the tester who played a league's season, and the tester of the page, both models, with the case `season/02`. `lost --repeat` posted a lost message that its author had since retracted. The page posted one unasked that another browser had retracted.

**Cause.** Text was dropped only for a retraction that this device saw committed, and a lost position gets none.

**Fix.** Calling `retract`, `retract_all` or `purge` drops the text, whether or not anything is sent. A lost retraction follows its message to any later place. The page names each lost message, and sends it only when told. A library's outbox can still miss a purge: see [K971](K971-a-repeat-cannot-see-a-lost-decision.md).
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `saved::repeats::a_lost_message_that_is_then_retracted_…`, `a_lost_retraction_finds_…` and `an_outbox_that_asks_…`. In TypeScript, `repeats.test.ts`. The page's `losses.test.ts` restarts the browser, and has a second tab that says it is hidden.
