# Unread counts, and the newest screen first

**Problem.** Watching 30 groups took 30 tails or 30 polls of the app's own. Read positions stayed on one device. After a long absence the newest message came last, 29 s later.

## Counts

Every header has its stream's count of messages, so a count is the head's less that at the marker. A tail of heads gives the first, and one commit the second. It is verified, and no server counts anything.
It includes the messages that a purge took ([K531](../bugs/K531-wrong-unread-counts.md) has what else was left out). An exact count means reading the messages, which is the cost to be avoided.

A marker is only a position. The first design stored the count with it and saved that read, but after a declared loss the count falls, and such a marker hides new messages. A lost position means the loss slot, with no rule of its own.

| Where markers are shared | Verdict |
|---|---|
| Entries in a stream | The authority and the members would see them, and history would grow with reading. |
| A note in the vault for each | The vault only adds. The number of notes would show the number of circles. |
| One sealed record of a fixed size, replaced by version | Chosen. It rides on `Deposit`, so there is no new request, command or table, and a replaced key is refused as it is there. |

It has 4,016 bytes, six times a bare vault. So markers get only half of the vaults' room, and never keep a recovery phrase out. The signing key seals them, and not the first: a thief keeps that one, and with a home's help
could have watched for later circles. After a replacement the devices share theirs again from their saved state. A device with none counts from its user's admission.

## The newest screen

| Option | Verdict |
|---|---|
| Deliver the screen, and fill the gap backwards | Each absence can leave another hole, so a cursor becomes a set, in every merge, rewind and loss. "Once and in order" ends. Not built. |
| Show the screen as an event that moves no cursor | Chosen. It costs one request and no state. Its messages come twice, and the tail still waits for the gap. |
