# K769: a purge across a loss takes the topic

**Found** by the tester who played a league's season, a model, with the case `season/05`. A range purge across a loss erased the topic in use.

**Cause.** The range was cut to its surviving parts, and a part of one position means that position by itself.

**Fix.** A part that the cut has narrowed to one position is read, and left out if it holds a name or topic in use. One below the moderator's floor cannot be read, and is left out too.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `saved::repeats::a_purge_that_a_loss_cuts_short_…`. In TypeScript, `repeats.test.ts`.
