# K149: a former home stays the home after a join whose answer was lost

**Fixed.** Found by the tester of the clients, a model, on real processes, with a control that passed. Release 0.3.0 has it too.

**How it showed.** A join through one home was saved, and exited 3. `home change` and a second `join` exited 0, and the roster named the first home for good. The tester also saw `home change` exit 3 where only homes reach the authority.

**Cause.** `home change` walked the saved groups, and a failed join saved none. The second join was `AlreadyMember`, and nothing compared the row. `WrongHome` was never reported. And a change of home began with a snapshot, which the new home may not have.

**First fix.** An unanswered join keeps its link's hints, and `home change` tells that group too. In both libraries, a join to a group that the device has not read names the client's home. `WrongHome` is a warning.
If only the new home answers, the command writes the profile with the name that it last saw. TypeScript signs a `SetProfile` without a snapshot.

| Option | Why not |
|---|---|
| Mend the row at every join, or at `WrongHome` | A device that missed a change of home would give the former home its rights back. |
| Let a client with no home clear the row | A second device often has none. |
| Read the name through the former home | It may be dead, which is why it is being left. |

**Tests.** The command line's `homes.rs`, `a_members_home_is_changed_by_a_new_profile_and_not_by_a_join` in the client's `unanswered.rs`, and `second-join.test.ts`.

**Cost.** `home change` exits 7 while such a join can still arrive, and 3 while its group cannot be reached, until `group forget ID`.

## What the first fix broke and missed

Found by the tester of the tools' fixes, a model, on real processes. The tests are in `homes.rs`, and each failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A device that had missed a change of home followed a link, and silently gave the former home its rights back. | "Has not read the group" meant "has no tail cursor". | That part is taken back in both libraries: a join never changes a member's home. | `a_link_does_not_undo_a_change_of_home_that_a_device_has_missed` |
| Where only homes reach the authority, `home change` erased the name of a founder, or of a profile of 0.3.0. | An unknown name was saved as an empty one. | It stays unknown, and is read through the former home. Failing that, the command exits 3 and asks for `--as NAME`. A founding saves the name. | `a_change_of_home_keeps_a_name_that_the_profile_has_not_seen` |
| `home change` exited 0 while a kicked user's rejoin could still arrive. | Only joins to unsaved groups were looked at. | All are. Once one has expired, later ones are still kept. | `a_change_of_home_is_not_done_while_a_rejoin_can_arrive` |

Two narrower rules for a join were weighed, and not built:

| Mend the row | Why not |
|---|---|
| If the device has verified nothing of the group | A new device can have the former home too, and `Client::join` always starts from nothing. |
| If the device has an unanswered join that named the row's home | That record can outlast a move back to that home. And a client's home is fixed, so only the command line would have one, where `home change` does the work. |

The two libraries' tests asked for the harmful rule, and now ask for its opposite.

**Cost.** One new option. As in 0.3.0, an application that changes home must set the profile in each group itself, also where a join got no answer.
