# K2454: a hole leaves one position, which takes a name in use

**Fixed.** Found by the record's checker, which a model wrote, and by that model's reading. Going back to a stopped copy erased the name of a circle whose first commit was followed by a jump. A purge of a range over a jump erased a channel's name.

**Cause.** A range of one position takes a name that is in use, and a longer one does not. A loss's list dropped such leftovers, and only then cut its ranges at holes. Both clients did look at what a hole had left, but knew no channel's name.

**Fix.** The list is cut first, under `Rule::HolesTakeNoNames`. The clients look the position up in the list of channels, so a former name still goes.
The tests are `going_back_to_a_copy_keeps_the_name_that_lies_just_before_a_jump`, `a_purge_over_a_jump_takes_a_channels_name_only_if_that_is_no_longer_in_use`, and the end of `jumps.test.ts`.
