# K783: a bot answers a repeated command twice

**Found** by the tester who played a league's season, a model, with the case `season/08`. The guide's bot made two matches for one command that was lost and repeated.

**Cause.** `Text.id` was the commit's id, which a repeat changes.

**Fix.** It is the author hash, which a repeat keeps. The bot then adds nothing again, so the items of a lost circle now follow it to the one that is made in its place.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `saved::repeats::a_repeated_message_keeps_its_id_…`. In TypeScript, `repeats.test.ts`.
