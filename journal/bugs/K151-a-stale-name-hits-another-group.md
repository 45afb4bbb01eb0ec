# K151: a command acts on a group by a name that it has lost

**Fixed.** Found by the tester of the clients, a model, on real processes, with a control that passed. Release 0.3.0 has it too.

**How it showed.** On one device "Team" became "Archive", and "Draft" became "Team". On another, `purge Team 1-3` purged Archive. The tester also saw that `ban G Ebba`, once Ebba has gone, hits whoever's key begins with `ebba`.

**Cause.** Groups were chosen by saved names, which nothing compared with the snapshot. Circles, offers and members were already looked up in fresh answers. Any four hexadecimal digits counted as an id.

**Fix.** The word must still fit the group in the snapshot, or the command exits 2. `handoff --accept-loss` takes a snapshot that is held to no saved head.
Four or five digits with only letters, or with a capital, are listed like a lookalike, and not chosen.

| Option | Why not |
|---|---|
| Refresh every group's name first | One dead server would delay every command. So a second group that has since taken the same name is not noticed, and `group forget` goes by the saved name. |
| Ask for eight digits always | It breaks every script that follows the manual's four. |

**Tests.** `a_name_that_a_group_has_lost_on_another_device_no_longer_means_it` in `profiles.rs`, and `a_name_that_nobody_has_is_not_taken_for_the_start_of_a_key` in `names.rs`. The test beside that asked for `ABAB` to be chosen, which is this bug, and now gives six digits.

**Cost.** 2% of prefixes of four digits, and 0.7% of five, exit 2 with the whole id.

**Open.** The second group has an expected failure in `profiles.rs`.

## Local aliases do not close it

A review proposed names that only the user changes. In the open story the device sends to the group that it has always called "Guild", and that still has that name. With aliases it does just the same, so they only rename the behaviour.
They would also end two refusals that users have today, for a group that was renamed and for a name that two are known to have. So they were not built.

To refuse in that story, a command must first hear from every saved group, and a dead server would then stop all commands by name. That is the argument for calling it a limit. No second reader has tried it.

## Why the rest is a limit

In the story that remains, the word names the group that this device lists under it, and that group's own snapshot confirms the name. Nothing goes to a group that the user did not mean by what they were last shown.
To know that no other group has taken the name, a command must hear from every saved group. In one world a silent group has been renamed, and in the other not, so either a dead server stops every command by name, or the story stands.
To ask those that do answer would also let the owner of any other group make the user's next command fail, by a rename. An id always means one group.

A second reader, a model, found that this holds.
