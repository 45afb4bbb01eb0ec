# K792: own messages count as unread

**Found** by the tester of the apps, a model, with the case `apps/05`. A retracted message of the user's own, or any after 256 bans, counted as unread.

**Cause.** The count took them from the list for losses, which dropped them with their text.

**Fix.** The record keeps a message's places without its text.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `record::own_messages_are_not_unread_…`. For TypeScript there is only the case.
