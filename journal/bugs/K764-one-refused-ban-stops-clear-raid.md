# K764: one refused ban keeps `clear-raid` from purging

**Fixed.** Found by the tester of rights, a model, on 0.5.0: the case `rights/01`.

**How it showed.** A raider owned a circle that the moderator was in, so his ban was refused. Nothing was purged, however often she ran it, and the error named nobody.

**Cause.** Both libraries returned at the first refusal. A refused purge likewise kept them from the other streams, and the command from pausing the link's other invites.

**Fix.** They go on past `Guarded` and `NotAllowed`, and return `unbanned` and `unpurged` beside `unmoderated`. The command prints what it did, names the rest, and exits 8. An error could not have carried both.

**Cost.** A program that relied on the error must look at those two lists.

**Tests.** `a_ban_that_is_refused_keeps_no_raiders_message_from_being_purged` in `whole/doors.rs`, and its twin in TypeScript's `moderation.test.ts`. No test has a refused purge.
