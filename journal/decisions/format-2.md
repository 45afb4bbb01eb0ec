# Format 2 of streams, and invites that die with their maker

A moderator made a ten-year link to a staff circle, was banned, and came back by it under a new key.
An invite's row held only an expiry and a count, so the fold could not know whose it was. History is
hashed, so the rows of release 0.1.0 and their fold had to stay as they were.

## Rows of two formats in one map

| Option | Why not, or why |
|---|---|
| Rewrite every row at the upgrade | A million members are a million leaves to hash again, in the ordered step. |
| A second roster with a root of its own | `Roots` is in every stored block's opening and has no spare byte to mark a longer form. Every proof of membership would become two. |
| **A spare value inside the row** | Chosen. A member, an invite and the settings all happen to end in an option, whose first byte is 0 or 1. A 2 there says that more follows. Old bytes decode as they are, on the wire and on disk, and hash the same. |

## Killing invites

Deleting a maker's invites when they lose their right is work that grows with their invites, in one
commit. Instead an invite holds its maker and its position, and is judged against the maker's row
when it is used: one more lookup for each join, and none for a ban.

My first plan kept "moderator since" in the row. That depends on the role before the commit, and the
client that assembles a roster from pages of different heads repeats commits on rows that may already
show them. "Last demoted at" says the same and can be repeated. The cost of judging late is that dead
rows stay in the list, as expired ones always did. `invite list` marks them.

## The upgrade

The fold of format 1 now also keeps, outside every root, who made each invite and whether they have
lost their right since. The upgrade gives the live invites their makers and drops the others. An
auditor and an importer have that record from their replay. A server that starts from a checkpoint
reads it from the stream's history, once for each start until the stream is upgraded, and only if the
stream has invites. So the ordered step needs no disk, and the upgrade carries no claim that would
have to be believed.

I considered having the leader scan in the background and propose the makers. A server's fold could
then not check them, and the stream's writes would wait for the scan.

| The `Upgrade` commit, a million members, test profile, a busy machine | Three runs |
|---|---|
| 1 invite | 16, 2 and 2 µs |
| 1,000 invites | 1.7, 1.3 and 1.2 ms |
| 100,000 unused invites | 261, 231 and 239 ms |

It still grows with the invites that are outstanding. Doing those in pieces would need a third state
of a stream, for a pause that happens once.

**When.** A sweep over all streams would stamp each upgrade with a time that counts the hidden circles
before it. So a stream is upgraded just before its own first entry of format 2. Clients always sign
format 2 and need not know a stream's format. A stream that nobody writes stays in format 1, which is
harmless: the server takes no new entry of that format. A command that the old release logged is
applied by the old rules, because its outcome may have been acknowledged.

A wrong guess: I meant to raise the chain records' version too. A handoff's order is compared with the
one that the chain would make, so an order in an old log would have been refused on replay. They have
a version of their own, which is still 1.

## Where later work goes

None of this needs a third format. Nothing below is built.

| Feature | Place |
|---|---|
| Gaps | A new content `Gap` by the authority. The count of gaps and the latest one go in the settings' added fields, beside `closed`, so that no tail mode skips one. |
| A `Create` that names the latest gap | A new content, with the old `Create` meaning "no gap yet" |
| Positions after a gap | They are `u64` in every row, header and proof. The 2⁵³ limit is one constant in the tree, and the TypeScript client holds positions as `bigint`. |
| Signing and recovery keys | Added fields of the member's row, absent in old rows. A replacement is a new content. An entry of version 2 can name its signer after its content, where the fixed offsets in `slot.rs` are not disturbed. |
| The invite that a member came by | An added field of the member's row, set by `Join` |
| Invite rates | `InviteTerms` ends in an option too, and takes the same extension. The row's spent allowance goes beside `origin`. |
| Hashed names and topics | The old field is left empty, and the salted hash is an added field. `Profile` ends in an option, so entries can carry it. |
| Who may make circles or post | Added fields of the settings, and new `Setting` variants |
| Standby, dismissal and rescue | New variants of `Record`, with tags of their own |

## Messages of 60 KiB

The largest slot is 61,632 bytes, which fits its two-byte length. Everything that cuts slots into
requests, batches, pages and copies already went by bytes and takes at least one slot. One test sends
150 such messages through both kinds of tail, pages, a refill and a handoff.
