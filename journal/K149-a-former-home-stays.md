# K149: a former home stays the home after a join whose answer was lost

**Fixed.** Found by the tester of the clients, a model, on real processes, with a control that passed. Release 0.3.0 has it too.

**How it showed.** A join through one home was saved, and exited 3. `home change` and a second `join` exited 0, and the roster named the first home for good. The tester also saw `home change` exit 3 where only homes reach the authority.

**Cause.** `home change` walked the saved groups, and a failed join saved none. The second join was `AlreadyMember`, and nothing compared the row. `WrongHome` was never reported. And a change of home began with a snapshot, which the new home may not have.

**Fix.** An unanswered join keeps its link's hints, and `home change` tells that group too. In both libraries, a join to a group that the device has not read names the client's home. `WrongHome` is a warning.
If only the new home answers, the command writes the profile with the name that it last saw. TypeScript signs a `SetProfile` without a snapshot.

| Option | Why not |
|---|---|
| Mend the row at every join, or at `WrongHome` | A device that missed a change of home would give the former home its rights back. |
| Let a client with no home clear the row | A second device often has none. |
| Read the name through the former home | It may be dead, which is why it is being left. |

**Tests.** The command line's `homes.rs`, `a_join_names_the_present_home_in_place_of_an_unanswered_joins` in the client's `unanswered.rs`, and `second-join.test.ts`.

**Cost.** `home change` exits 7 while such a join can still arrive, and 3 while its group cannot be reached, until `group forget ID`. A device's first join moves the user to that device's home.
