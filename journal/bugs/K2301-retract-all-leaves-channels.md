# K2301: `retract GROUP --all` leaves the messages in channels

**Fixed,** in both clients. Found in [a newcomer's trials](../runs/a-newcomers-trials.md), by a model. It took one stream, where `purge GROUP --author` and `leave GROUP --retract` cover every channel. So a user believed that texts were gone which every member could still read.

For the group-wide stream, `retract_all` now covers every channel, archived ones too, a few at a time. Circles stay apart, as they do for `purge --author`. It costs two reads for each channel.

**Tests.** `channels::reading::retracting_all_in_the_group_covers_its_channels_and_no_circle`, and "retracting all in the group" in `channels.test.ts`. Both failed before the fix. The command line's `channels` runs it too.
