# Channels

**The problem.** A group was one big room with private circles. Forty public rooms needed forty rosters, a commit in each for every join, and an owner of their own.

**The decision.** A channel is a stream that the group-wide state lists and that has no roster. Each of its commits *cites* the size of the group-wide stream that it was judged by. The members, roles, keys and rules at that size decide whether it was allowed. So a join, a ban, a new role or a lockdown is one group-wide commit, however many channels there are.

## The format

`Header` does not change. Receipts, evidence and saved client state hold headers, and all of them open as they are. A header grows through its state root.

`Roots` gains three parts. One that is zero is neither sent nor hashed, so old commits keep their ids, and a group without channels pays nothing.

| Part | In | Bytes when there |
|---|---|---|
| `channels`, the root of the list | the group-wide stream | 32 in a snapshot |
| `citation`, a size | a channel | 8 in a snapshot, and 9 in a slot if it moved |
| `extensions`, the hash of tagged bytes | any stream | 32 |

The state root is the old hash of five parts, with `channels` and `citation` appended if either is set. If `extensions` is set, that hash is hashed again with the count of members and `extensions`. The three inputs differ in length. A reader who knows no extension still links every commit.

- **Entries.** `Channel(Create | Rename | Archive)` is a moderator's, in the group-wide stream. `BeginChannel` is the authority's first commit in the channel. Both need format 4. A name is erasable text, as a member's is.
- **Ids.** A channel's id is the hash of its `Create`, ending in `channel` and one byte for its history policy. Anyone can tell a channel and its policy from the id, with no row. To give a circle such an id takes 2^63 hashes, and the fold refuses it even then.
- **Slots.** A withheld message carries the changes that came with it, which can only be a citation or extensions.
- **Asks.** `Open.channels` names the channels to follow, each with its tail's mode, under the ask's signature. `Check` names them too.
- **Snapshots.** The answer is one cut: the group-wide stream, the user's circles, and the channels asked for. It never holds the list, so it does not grow with it. The list is paged and proven as the roster is.

## The holes, and how each is closed

| Hole | How |
|---|---|
| An authority cites an old size, to let a banned member write | Citations never fall. An audit also refuses a commit that is dated more than 300 s after the right that it used had ended. |
| A `since_join` floor with no row to prove it | The floor is the first commit whose citation is past the member's join. The snapshot proves the header and roots of the commit just below, which show a lower citation and no author or text. Until there is such a commit, the floor is just past the head. |
| A removed member's tail gets a channel's batch before the group-wide one | A removal travels with the changes of the same cut and is applied to each hop's tails before any batch of that cut. |
| An importer reads streams one after another, and has only the latest roster | The group-wide state keeps what each removal, role, key, rule or archiving replaced, from the first channel on. A first join adds nothing. An import waits for the size that a commit cites. |
| A cut lacks a channel, or cites beyond its group-wide head | The import is not whole until it has every listed channel, and a commit that cites too far never folds. |
| A moderator's allowance of old purges, once for each channel | The authority sums it over the group-wide stream and all channels. |
| A warrant for a purge or an expiry | The group-wide stream's warrants come first. A channel that sets its own retention adds its own from there. |
| Seals and losses | They go to every stream of the group, and so to every channel. |

## Options that were dropped

- **The citation in `Header`.** Every stored receipt, piece of evidence and client state would need converting, for no gain.
- **Citing the commit's id as well as its size.** It costs 32 bytes in most messages of a busy group. Two group-wide branches at one size are a fork, which is already caught.
- **A `Cite` commit by the authority before a message.** It doubles the commits of a channel during a rush of joins.
- **Moderators mirrored into each channel's roster.** One change of role would be 1,000 commits.
- **The name in the channel's own settings.** A list of 200 would need 200 snapshots.
- **Each batch names the last removal.** One ordered trunk per group already gives the order, at no bytes.
- **The channel's row in each snapshot.** About 350 bytes a channel, to prove what the id and `BeginChannel` already show.

## Room for what comes later

None of these needs a break. None is built.

| Feature | Where it goes |
|---|---|
| Preview | An extension of `Roots`: the hash of the name's and the topic's hashes. The outer hash then proves it and the count of members, and shows no other root or setting. |
| Timeout | A new kind of entry, and a Merkle map of its own whose root is an extension. It is apart from the roster, so it outlasts a rejoin. |
| Pass | A tag in the join's annex: the invite key's signature of the joiner's key, their turn and a deadline. The turn makes it good once. |
| A link that outlasts a key | A new kind of invite, tied to the owner's role and not to a key's number. |
| Edits, reactions, attachments, imported authors and dates | Tags in a message's annex. An old reader shows the plain text. |
| Direct messages | Circles with a mark in their id, as channels have. |
| Search | A new request, answered with slots and proofs of inclusion. |

## What was found, and what is not measured

- In 300 simulated runs with channels, one let a removed reader's tail go on in channels. A lying authority had garbled the grants on the trunk, and the home relied on those alone. A tail now also ends its channels when it passes its reader's removal on. 200 runs after that broke no rule.
- A join that follows one channel has the same requests and bytes with 1,000 channels as with one. A test holds that.
- `scenarios/channels.toml` has run only in miniature, on an unoptimized build, where every gate held. Its budgets are unmeasured.
- A handoff's target folds the group-wide stream and all channels on one core, since a channel needs the state that it cites. Circles are still spread over the replicas.
