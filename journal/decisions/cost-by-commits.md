# Cost goes by what a command commits

Checkpoints, memory and quotas all went by the size of a request. Several commands commit far more than they hold.
[K700](../bugs/K700-new-keys-killed-every-replica.md), [K705](../bugs/K705-renewals-filled-the-memory.md), [K710](../bugs/K710-a-refused-join-stored-addresses.md),
[K711](../bugs/K711-new-keys-passed-the-quota.md) and [K712](../bugs/K712-a-refusal-sent-again-passed-the-quota.md) came from that.

## Every such command

The list is that of the callers of `Sequencer::author`, through which a tenure makes all its own commits.

| Command | Commits | What bounds it now |
|---|---|---|
| A new key | In each of the user's streams, up to 1,025 | 16 an hour, and then the user's quota |
| A kick, ban or leave | A removal, an heir or a closing in each of the user's circles | Each stay was paid for by its join. A dormant circle is closed again at each kick, which takes a moderator. |
| A release, a renewal, a reopening | In every stream | The owner's signature, and the length of a chain. A blocked owner cannot renew (K918). |
| An entry that names a home | That home's row, up to 8 KiB | Only with a committed entry. 16 an hour, and then the user's quota. |
| A home's card | The same | 16 an hour for each home |
| An upgrade of a stream's format | Once in each stream | |
| An expiry | In one stream for each command | The messages that it purges |
| A refused or repeated entry | Nothing, but it goes through the log | It counts once, and goes there at most 16 times through each replica |

All of them count towards the next checkpoint, and the log waits for one when they reach a sixteenth of the memory.

## Memory

| Option | Outcome |
|---|---|
| Count the slots' bytes towards a checkpoint, and wait for one past a bound | The case `guards/01` peaked at 70 MiB, where it had died at 512. `leads/06` still died, after 17 and 27 renewals. |
| Refuse a renewal as `Full`, as its finder proposed | Not built. Kicks and new keys grow the same last blocks and may not be refused. The room would also never come back, so one owner could stop other groups for good. |
| Reserve a whole last block for each circle | Not built. By the figures in `row_bytes.rs` a server would hold a seventh as many circles. |
| Store a circle's last block once the authority has put 512 bytes in it | Kept. By itself it did not save `leads/06`. |
| Count 4 KiB for each stream's new version, and wait until the checkpoint has ended | Kept. With all three, `leads/06` made 72 renewals and peaked at 326 MiB. |

Two guesses were wrong. The last blocks were not most of the memory: each renewal makes a new version of every stream, some 35 MiB for 8,000, and up to five versions were alive.
And checkpoints did not free what they had stored. They looked for the streams under the tenure that was saved, which a renewal had meanwhile replaced.

No checkpoint can come within one entry of the log, and an entry gathers many commands. So a replica lets in only so many new keys and removals at once (`book_authored`).
One entry that 0.5.0 has already logged cannot be split in that way.

The log does not wait while checkpoints fail, since the purges that free a full disk come through it.

## Quotas

A thief can spend all of a user's quota, and the user must still shut them out. A thief has no phrase and so makes no certificate. Hence new keys have an allowance of their own.
Charging even the first replacement was weighed: a newcomer in 200 circles could then not write for a while after one honest replacement.

A kick is charged to nobody for the circles that it commits in, since the moderator's quota would then count hidden circles.

## What it costs

- A command that commits in more circles than the bound covers pauses its log for one checkpoint. With 8,000 circles at 512 MiB, a renewal took 0.3 to 1.3 s in a debug build on a busy machine.
- The first screen of a circle comes from the disk after about three seals or two new keys.
- A 17th new key in an hour can wait up to four minutes, if the quota is spent too.
- A repeated join of a member no longer brings their home's new addresses. The home's own card does.
