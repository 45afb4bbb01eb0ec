# K351: A target keeps its promised copy of a group that was reopened at the source

**Fixed:** a copy is dead once the chain has gone past its handoff to another server. A loss of the target's own does not count, since that goes on from the copy.

Found by a model that tried reopening as a way out of [K68](K68-nobody-serves-a-released-group.md).

The owner reopens a released group at its source, and the link to the target comes back. After 30 minutes the target still said `promised, waiting for the rest`. It serves nothing, but no later purge reaches its copy.

By reading: `has_passed_by` in `handoff/fate.rs` looks only at the record after the copy's chain, which is the release to this very key. It should also count a loss that follows. `server drop` takes only halted tenures.

The test is `the_target_erases_its_copy_of_a_group_that_was_reopened_at_the_source`, in `crates/server/tests/server/stranded.rs`.
