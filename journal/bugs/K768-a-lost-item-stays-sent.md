# K768: a lost item stays sent

**Found** by the tester of the devices, a model, with the case `devices/12`. An outbox's item stayed `Sent` after a loss had taken it and the user's place in its circle.

**Cause.** With no view of the stream, absence from the bounded list of own commits passed for survival.

**Fix.** The item keeps its own places and their times, whether or not its text is kept. Out of sight, it is judged by the copy's time.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `saved::repeats::an_item_in_a_circle_whose_place_is_lost_…`. In TypeScript, `repeats.test.ts`.
