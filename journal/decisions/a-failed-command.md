# A command that breaks an invariant holds only its group

A review of the design, by a model, found nine `expect`s on the fold's verdict in `apply`. Any panic aborted the process, so one would end all three replicas, and again at each start. Nobody has found an input that reaches one.

| Option | Outcome |
|---|---|
| Return `Result` from those nine | Not built. It misses indexing, and every later `expect`. |
| Apply each command to a clone | Not built, or measured. Each command would copy all that it changes, where now each batch does. |
| Catch the panic, go back to the batch's first view, and apply its earlier commands again | Chosen. The view is one that readers share anyway. |
| Then go on serving the group | Rejected. A replica that alone had panicked would sign other commits than its fellows. |

The group is held, with all that it had, and `server reopen` serves it again. A copy that signs nothing is left as it was. Commands that concern no single group still abort.
Members are told only that the group is stopped, in the words for a restore.

With a panic planted in a removal, on real processes, another group took writes throughout and after a restart. `replayed/failed_commands.rs` does the same, and fails if nothing is caught.

## State that is derived twice

The simulation now compares all three replicas field by field at the end of each run, leaving out stored blocks and retries, which each keeps in its own time.
That shows K708, and that a copy's counts of seals and outsiders stayed after its activation while a load set them otherwise. By reading, a held copy also loaded with no outsiders.
Both are now counted for every copy, and for nothing else. 900 seeds, and 100 of `Replays`, then showed no difference.
