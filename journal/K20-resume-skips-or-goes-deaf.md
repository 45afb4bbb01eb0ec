# `tail --resume` skipped a new circle's messages, and went deaf after a rejoin

**Found by** the testers of the clients and of homes, both models, with the scripts `clients/01`, `clients/02`, `home/01` and `home/02`.
Of 50 messages in a circle that was entered between two runs, 20 came. After a rejoin, `tail GROUP/CIRCLE --resume` said "no longer in"
on every run. `join` by a link to a circle moved the group-wide stream's resume point past unread messages. All exited 0.

**Cause.** The command line decided by itself where a stream starts: it gave every stream without a cursor the newest 20, which hid from
the library that it was new. It ended at the first half of a rejoin's two events, before the second had raised the cursor.

**Fix.** Under `--resume` it restores the cursors that it has and invents none, so the library's [rule](where-a-stream-starts.md) holds.
It saves the cursor after each `StreamAdded` and `StreamRemoved`, and ends only when the stream has no cursor left. A `join` in a group
that has been read restores the cursors of the link's streams, and leaves the others alone. The first run marks every stream, also
those that it does not show, or the next would take them for new. A profile never drops its last cursor, which is how it remembers
that the group was read.

That the commits of a circle before the user's acceptance do not come on the tail is the rule, and no bug: `history` reads them.

**Tests.** `crates/guildhall/tests/cli/resuming.rs`. Three of its four failed without the fix. The fourth guards the last cursor, which
the old program never dropped. The four scripts fail at `2f16cb8`, and pass now with and without their controls.

**Cost.** A profile of `2f16cb8` may say "removed" once for each circle that it left earlier, and shows a stream that it never tailed
from the admission.
