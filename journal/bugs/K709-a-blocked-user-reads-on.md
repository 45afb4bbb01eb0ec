# K709: a blocked user's tail showed messages from after the block

**Fixed.** Found by the tester of what a member sees, a model (the case `fronts/03`).

A block has no commit to stop at. A tail noted the feed's end when it next looked at its inbox, which for a tail that lags is long after the block. Reading the code for the same kind gave four more ways:

| Way | Fix |
|---|---|
| The tail lags | Empty grants end it at once. |
| The tail begins late, since its user is slow to read the snapshot. At a home it read the shared feed before the authority had answered for it. | It carries nothing until its grants come, but for what the authority has sent early in that user's name. |
| Another reader's backfill overtakes the word of the block, and is shared | A backfill is shared only once the feed has come as far. |
| A trunk moves, and the stream is stated in an earlier call than the blocked reader | Within one tenure, all readers are stated first. |
| The block and a message arrive between the look at the inbox and that at the feed | The inbox is read again before a frame goes. No test forces this race. |

Noting the feeds' ends as the word is queued would still deliver older messages to a blocked user, and mends only the first way.
Our first version had every tail wait for its grants. That undid the early start, and `an_open_starts_its_streams_before_the_home_has_asked_for_them` failed. So a section now names the early reader, and a home's processes pass that on.

**Cost.** Where a stream already flows to the home, a new tail's first frame waits for one round trip on the trunk. Someone who is kicked just as their grants are made anew learns it from a refusal, and not from the commit.
A trunk with over 4,096 readers that moves may have some granted twice.

**Tests.** Four in `private/ended_access.rs`, which each failed without its fix, and `readers_who_hold_grants_are_all_stated_before_their_stream`, which came with its fix.
