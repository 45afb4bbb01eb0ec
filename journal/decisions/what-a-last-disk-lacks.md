# What a last disk lacks

With three replicas, damage is mended from a fellow. On a last disk or in a backup there is none, and one byte cost far more than it struck (K737, K738, K748). A disk can also lack texts with no damage at all (K736).

## Hashes apart from texts

| Option | Outcome |
|---|---|
| Each block's root in the next block too | Proves positions before the block, but not a head that a member holds within it. Nor a purge or a seal there, which other pages and every join need. |
| The 64 ids | The same for purges and seals. A held head's proof has its header, which an id does not give. |
| **A skeleton: the block with its messages withheld** | Chosen. Every reader of hashes, times, seals and purges works on it unchanged. |
| Correcting a block by its checksum | Covers one byte and no sector. Wider damage to 1 MiB would pass for one byte about once in 16 times. |

A skeleton takes 79 bytes for each message, and every other slot whole. A checkpoint hashes each message once more for it. Skeletons first shared the blocks' packs, where one lost file takes both. They now have packs of their own, which is one more file and sync for a checkpoint that seals a block.

## A text that is gone

A page cannot leave a slot out, and a withheld slot needs its purge.

| Option | Outcome |
|---|---|
| Count a refill only once the log has brought its purges | The last disk would then have nothing at all. It does not cover a refill that was cut short. |
| Commit the lost purge again | The disk does not have it, and its deadline has passed. |
| An error that names the positions, until the owner purges them | Tails, first screens, audits and handoffs would all stop there, for an owner who may be away. |
| Let the loss slot justify any withheld slot | The authority could withhold any earlier text, at any later time, unseen. |
| **`Missing`: a purge by the authority, only as the commit after a loss slot** | Chosen. It is public and exact, and every reader checks its place. |

That is a new power: whoever may declare a loss can now drop single earlier texts, where they could only drop all commits from some point on. A list of over 2,048 ranges is cut to that by bridging the narrowest gaps, which purges what lies in those. A history with no such commit folds as before.

## State

It is the one copy of the roster and of the tenure's key, so it is stored twice, in the same pack. That doubles what a checkpoint writes of it. A second file, as a backup has, would outlast a lost file too, but costs a sync each time. Parity at a pack's end would be smaller, but no check reads it, so it could rot unseen.

Of the options that lost, only skeletons in the blocks' own packs were built.
