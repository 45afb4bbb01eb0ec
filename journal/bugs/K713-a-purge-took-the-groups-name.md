# K713: a moderator's purge of position 0 erased the group's name

Found by the tester of a league's season, a model (the case `season/06`).

**Cause.** A position that is named singly takes each text in use there. Position 0 has the founder's name and the group's.

**Fix.** While the group's name is from there, the authority refuses that purge from a moderator. It is a rule of admission, so histories that have one still replay. The command line refuses it from the owner too, and says why.
A moderator who must remove the founder's name sets the group's name again first.

The authority first refused the owner's as well. Six tests use that purge as programs may, so it was put back.

**Tests.** `no_moderator_purges_the_name_that_a_group_was_founded_with_while_it_is_in_use` in `replayed/names.rs`, which got a receipt without the fix, and `a_purge_takes_what_it_names_or_says_what_stays`.

**Fixed for the owner too,** from data format 6 on. The authority refuses it, which is one check where the two libraries would have needed a read and a check each. An owner who means it sets the name again first, or retracts position 0.
The test is `an_owners_purge_of_the_first_position_leaves_the_groups_name`, which was the expected failure.
