# K35: stale or empty values were shown as true

**Found by** the tester of the clients and one who worked from other systems' bug reports, both models, and by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A home's users were told the former owner, for good | Only a handoff made the authority call the group's homes | An owner's record does too, so released clients gain as well |
| Past 4,096 members, a circle's roster had empty names, and `tail`, `history --text`, `offers` and `invite list` had none | Names came from the roster's first page | Those that are missing are looked up, or the rest of the roster is read if there are over 256. `roster` prints `null` for someone who has left meanwhile. |
| A member whom release 0.1.0 put in over 2,047 circles was not told that a snapshot lists no more | Nothing marked it | `may_omit_circles`, `mayOmitCircles`, and a warning on the command line |

A name that is cleared is now forgotten too, and a `tail` of one circle follows changes of name.

**Cost.** One call to each home after a change of owner. A link that is made in that moment names only the homes that have been told.

**What remains.** A home whose card the authority does not hold is not called.

**A light `tail`** skips changes of name with all other changes of state, and so went on showing the former name. It cannot tell them from joins, so it now forgets its names whenever the roster's root changes.
In a group where people keep joining, that costs a lookup for each message that is shown as text. `a_light_tail_follows_a_change_of_name` was the expected failure.

**Tests.** `a_home_hears_of_a_new_owner`, `a_tail_of_one_circle_follows_a_change_of_name` and `a_circle_has_its_members_names_in_a_group_of_any_size`, all seen to fail without the fix. `a_snapshot_that_is_full_says_that_it_may_omit_circles`, for a method that is new.

**Scripts.** The testers' `clients/21` and `field/5`.
