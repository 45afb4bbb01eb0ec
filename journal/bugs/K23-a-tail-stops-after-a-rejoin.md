# A tail through a home stopped in silence after a rejoin

**Found by** the tester of homes, a model, with the script `home/04`. A member left and joined again while the replica with their home's
trunk was half a second behind. Their new tail said `caught_up` and then nothing, until a spot check blamed the honest home 97 s later.

**Cause.** The lagging replica granted the new tail from its view before the `Leave`. Sending the `Leave` ended that grant. The `Join`
would have made a new one, but the machine left whoever entered the group out of `changes.readers`, since "no tail of theirs is open
yet". That is true only at the replica that answered the join.

**Fix.** The exception is gone: every admission renews the user's grants. `Changes` is not replicated state, so old logs replay as they did.

| Option | Why, or why not |
|---|---|
| Grant anew after a batch's last removal too | The tester saw it pass. It ends the tail with `Renew` if the join comes a moment later, and leaves the false premise. |
| The home refuses a grant from before the tail's start | The same, and at the other end from the cause |
| **Drop the exception** | Chosen |

**Test.** `a_trunk_that_has_a_reader_from_before_their_removal_goes_on_after_their_return` in the server's `rejoins.rs`, which failed
without the fix. It gives a trunk the order of events that a lagging replica sees, and also checks that nothing from the absence is sent.
The script fails at `2f16cb8`, and passes now with and without its control.

**Cost.** One lookup among the hub's readers for each join. It was not measured.
