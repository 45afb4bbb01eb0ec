# K222: a save that is tried again puts a later reading back

**Fixed:** the command line no longer keeps [cursors of its own](../decisions/one-saved-state.md), and the library merges them by maximum. The test below now passes.

Found on real processes by the model that tested the last mend of [K202](K202-a-join-around-the-home.md), which caused it.

**How it showed.** The home was down, and the profile's disk was full when `join` saved. Room returned, and a `tail --resume` read on while `join` waited for the home.
The next one showed those messages again, in six runs of seven. None was lost, and the control passed.

**Cause.** The last save of `join` writes the position that its earlier one could not, over the later one.

**Test.** `a_save_that_is_tried_again_does_not_put_a_later_reading_back`, in `crates/guildhall/src/account.rs`.
