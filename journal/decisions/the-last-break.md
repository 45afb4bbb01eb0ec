# The last break: wire 6, data format 6 and stream format 4

**Problem.** Every release so far cut off every installed app and every other server, because BCS has no lengths on variants and no room in structures. The running code also carries a switch for each old rule of applying.
This release breaks once more, to formats that can grow, and takes in what channels, key logs, leases, zones and overload need.

**State.** The break is built. What comes later is meant to come by the ways to grow below. No build counts as released before 0.7.0 is.

## What goes in

| For | Hashed history (stream format 4) | Wire 6 | Stored (data format 6) | State |
|---|---|---|---|---|
| Growth | `Settings`, `Roots` and a channel's row end in tagged bytes | | A log's letters, memberships and index end in tagged bytes. Each member says which commands it can apply. | Built |
| [Channels](channels.md) | `Channel`, `BeginChannel`; the list's root and a citation in `Roots` | Asks name channels | A table of the list and of past rights | Built |
| Key logs | `Rehome` | A proof of the home; lists of changes; joins, moves and certificates between servers | A residence in vaults; a table of key rows | Built |
| Leases | | Leases, words and releases; rescues signed ahead; vouches by changes | A table of leases | Built |
| Runs | | A start is recorded with the witness | A table of witnesses | Built |
| Zones | | Membership in letters | Membership in the log | Built |
| Single faults | `Locked`; a circle's `Create` names its tenure | No seal from below a floor | | Built |
| Size | | | Tables [in parts](../bugs/K1740-a-checkpoint-is-refused-past-8-million-members.md) | Built |
| Overload | | Credit on trunks; the authority's signed word that it is full; a crowd's mark in the TLS name | | Built |
| [New positions after an unclean stop](jumps.md) | `Jump`, and a list of them in the settings of any format | `Offsets`, after receipts | A table of the last unclean start. A file for a clean stop. | Built |
| [The audience](gathered-checks-and-subtrees.md) | | Spot checks go together on trunks, and skipped runs carry subtrees | | Built |
| [Many groups](many-groups.md) | | A large vouch's tree has buckets, and a staple up to 24 hashes; a home asks about its card for many groups | | Built |
| Shelved copies | An entrustment that outlasts a loss | A stopped server's shortfall | A copy that is veiled | Built |
| [Feeds](feeds-by-the-pair.md) | | A beat for each log and standby | Tables of beats and of waypoints; a copy's line | Built |
| [Going on](one-way-to-go-on.md) | A `LossOrder` of version 2 lasts for its appointment | `Reopen` bears the owner's clock and her risk; a reply about leases bears a time | A count of alarms; beaten branches among rivals | Built |
| [The front door](front-door.md) | `Timeout`, `KeepInvite`, `Previewed`; a pass in `Annex`; the timeouts' root and the preview's in `Roots` | `Preview`; a listing of timeouts; links of version 4 | Timeouts, beside the channels | Built |
| [Withdrawals](../bugs/K797-wrong-exit-codes.md#withdrawals) | | An ask, and a refusal | A command | Built |
| Edits, reactions, imports | `Annex` ends in tagged bytes | | | The room is built |
| Growth of the rest | Below | Below | A switch for commands, and added rows, below | Built |
| [The compact roster](a-compact-roster.md) | Same roots | | Unchanged | Built, in memory alone |

## How a structure grows

`Extensions` is a list of at most 16 tagged byte strings, in order, of at most 1 KiB. It is hashed and relayed as it is. A tag's high bit says "must understand".

| Option | Verdict |
|---|---|
| A self-describing encoding, such as Protocol Buffers | It has no one encoding for a value, and hashed history would still need BCS. Weighed on paper. |
| A length before every variant and a list after every structure | One or two bytes in every slot and row, and the readers of slots that go by offsets would all change. Weighed on paper. |
| **A third form of an option that the structure already has** | Chosen. It costs nothing while it is empty, and old bytes decode as they are. Formats 2 and 3 grew so, but with no lengths. |

`Annex`, a member's and an invite's row, `Statement`, `Ask`, `Submit` and `Card` end so too. It costs a member's row 8 bytes of memory, and an `Ask` or a `Submit` one byte. A tail's statement has none.

A chain grows by an amendment with a later `Provision`, and after a critical one by later kinds of `Record`. A genesis and a handoff have no option to take a third form, and a wrapper around a signed record could be stripped.

## How an enum grows

Each open enum has a variant `Later`, which holds a tag and bytes. [The protocol](../../docs/spec/protocol.md#growth) has the rules. A later release adds kinds inside it, so they carry their length and no present variant changes.

| Unknown | A reader | A relay | The fold, a standby or a target |
|---|---|---|---|
| `Frame`, `Status`, `Verdict`, a trunk's message | Skips it, unless it must be understood | Passes it on | |
| `Problem`, `Refusal` | Takes it for a no. A refusal's tag says whether it is final. | Passes it on | |
| `Request`, `Operation`, a peer's request | | Passes it on | Answers "unsupported", which names no version |
| `Content`, `Setting` | Links and shows it as unknown. A setting goes to the settings' extensions, so its root still checks. | Passes it on | Refuses it. So a handoff to an older server fails before the freeze, and a standby must consent before the kind is first used. |
| `Command` | | | None is proposed until every member has said that it can apply it, and a commit has switched it on. |

What must be understood and is not gives "upgrade this program", and only once its signature has been checked. Otherwise a home could say that for the authority. It is never called a lie.

Three things came out simpler than the table:

- **Requests have no `Later`.** Each has a length already and is never signed whole, so an unknown first byte is enough to answer "unsupported".
- **A relay may drop** a frame that a reader may skip, since a home rebuilds its readers' replies.
- **Standbys and targets need no new message.** A source names what a group uses in a critical addition to its `Offer`, `Consent` and `Follow`, which an older server refuses. No kind needs that yet, so only the refusing side exists.

The other choice was for each caller to name its level, and for servers to answer in it. That needs code for every old level in every later release, and one tail frame is signed for all its readers.

## How a release rolls

A log's membership says which set of commands is switched on. The leader commits a higher one when a command first needs it, and only if every member answers just then that it has it. From then on a program with a lower set does not open, apply or refill that log.

| Option | Verdict |
|---|---|
| Switch when the last replica is upgraded | The way back would end before anyone had seen the release run. |
| An operator's command | One more step to forget. |
| Go by the sets that the membership has recorded | Tried. They lag, so a home that had just started refused its first wake-up. And a silent member may be on its way back. |
| **At first need, on live answers** | Chosen. That first use needs all replicas up. |

New state goes into `View::added`, a table of bytes that checkpoints, digests and backups carry without knowing it.

[Wake-ups](wake-ups.md) were then built with these means alone. Against a debug build of `47702f8d`, the commit before them:

| Trial | Result |
|---|---|
| The test `rolling`: an authority and a home of three replicas each go forward, back and forward, under the earlier build's apps | None of 341 messages and 136 registrations with a join failed. Two tails missed and doubled nothing. After the first wake-up the earlier build refused to start. |
| Three replicas upgraded in turn, with an earlier home and client | Both clients wrote at each step. |
| One replica of three upgraded | None of 30 messages failed. |

The formats changed again after that commit, so it is no release. In CI the earlier build is this one with `--command-set=1`, which tests the switch and not the wire.

## Entries of format 3

A stream of format 4 takes members' entries of version 3, but for `Create`. Refusing them, as earlier formats did, would fail what waits in an outbox across the upgrade. So **a rule of format 4 goes by the stream's format**, or a member could escape it by signing version 3.

## Old data, and the switches that stay

The aim was that the running code loses its switches for old rules. **It has not.** Old data is converted once: the first start replays each log's tail by the rules of the format that wrote it, and then writes a whole checkpoint. But that replay is the running machine, with its switches.

| Option | Verdict |
|---|---|
| Upgrade only from a checkpoint with an empty log | No release writes a checkpoint when it stops, and the fixtures were killed. It would strand their last commits. |
| A frozen copy of the old machine in a converter | 15,000 lines twice, and as many of the old protocol |
| Drop the rules that change only bookkeeping, and have a converter pass in the rest | Chosen at first, on paper, and wrong. See below. |
| **Keep the list, and close it** | Chosen. A later change of applying is a new kind of command, which [a commit switches on](../../docs/spec/protocol.md#growth). |

Of 43 rules, read at each of their uses, all but four decide a commit, a refusal, or whether a copy is kept. The four are `AbandonedTargetsAreTold`, `FormersAreKept`, `LostVaults` and `RollbacksMarkVaults`.
They cannot go either. Each replica checkpoints at its own place, so one would hold what the old release made of a command, and another what the new one makes of it. Their digests would differ, and the first would stop.

The wrong choice did harm: three changes to standbys' copies went in with no switch, as mere bookkeeping. They were found by reading.
