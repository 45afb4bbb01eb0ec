# K2300: a bot misses commands in a channel that it has just begun to follow

**Fixed,** in both clients and so in the bindings. Found in [a newcomer's trials](../runs/a-newcomers-trials.md), by a model: a bot missed 20 of 70 commands.
`texts` says that none is missed. But a channel has no admission to start from, so a newly followed one began with a first screen of 50. And `texts` told of no new channel.

A reader of texts now starts such a channel where the user joined the group, as it starts a circle at their admission. With `inAllChannels` it follows every channel, and lists them again when their root changes. The guide's bots do that.

| Option | Why not |
|---|---|
| Start every session so | A chat window that opens a busy channel wants one screen. |
| Start at the floor | Under `full` a bot would answer all that was said before it came. |
| Read the missing pages before the screen, outside the cursor | After a crash they would all come again, perhaps more than the 1,024 ids that the outbox remembers. |
| Have `texts` follow all channels unasked | A bot that takes every other stream for a circle, as the guide's did, would act on the wrong ones. |

Under `full` the start is found by time: one read if the channel is younger than the join, and otherwise a binary search. Time counts in seconds, so a message from the same second as the join, but just before it, is delivered too.
A bot that follows an old channel late is given all that was said there since it joined.

**Tests.** `channels::bots`; "texts begin at the join" and "texts of all channels" in `channels.test.ts`; Python's `test_texts_of_all_channels_miss_nothing_in_a_new_one`. The first of each client failed before the fix.
