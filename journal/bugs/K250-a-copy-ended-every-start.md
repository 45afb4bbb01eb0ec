# K250: a copy that outgrew the memory ended every start

**Fixed.** Found by a model that played scripts on real processes.

**How it showed.** A group of 150,000 circles was handed to replicas that were killed at 500 MiB, and had not been told of that limit. After the attempt was abandoned, each start replayed the copy's runs from the log, and
was killed again before it could hear so. In a debug build the replicas came back at 484 to 489 MiB, and so survived by chance.

| Option | Verdict |
|---|---|
| Take less memory for a circle | It moves the size at which this happens. |
| Drop unpromised copies at a start | One replica that restarts would differ from the others. If all three agree to, a restart costs every handoff its copy. |
| Drop them if the last start died | It needs a mark on disk, and still cannot replay up to the drop. |
| **Keep the replayed runs unfolded until something needs them** | Built, in `replica/src/driver/deferred.rs`. No command changes, so replicas still agree. |

The copy's next step, a checkpoint or a fellow's refill folds them. A discard drops them. With that the replicas came back at 80 to 81 MiB (one run each way).

## While the source is silent

If the source could not be asked and a checkpoint fell due, as for a purge, the runs were folded all the same, at each start.

| Option | Verdict |
|---|---|
| Store the runs in the checkpoint as they were logged | Loads, refills and digests would all have to carry them. |
| Drop a copy whose source is silent when a checkpoint is due | A plain reboot of both servers would cost the handoff. |
| **A mark on disk while that checkpoint runs** | Built, in `replica/src/fold_mark.rs`. The objection above has gone, since the replay now reaches the drop. |

A start that finds the mark proposes to drop the copies that are still unfolded, and puts checkpoints off until then. So such a copy ends one start at most.
A promised copy is never dropped, but every replica has held all of it, and room is set aside for its remainder.

**Cost.** A replica that is stopped during that one checkpoint fails the handoff too.

**Tests.** `a_copy_is_not_folded_again_after_a_process_that_ended_while_saving_it` replaces the expected failure, which asked that no checkpoint fold such a copy.
`a_silent_sources_copy_is_given_up_only_if_the_last_process_ended_while_folding_it` runs whole servers. Each plays both sides, with and without the mark. It was not run on processes with a limit on memory.
[K524](K524-a-renewed-mandate-folded-a-dead-copy.md) has what else folded them.
