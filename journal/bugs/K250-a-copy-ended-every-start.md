# K250: a copy that outgrew the memory ended every start

**Narrowed.** Found by a model that played scripts on real processes.

**How it showed.** A group of 150,000 circles was handed to replicas that were killed at 500 MiB, and had not been told of that limit. After the attempt was abandoned, each start replayed the copy's runs from the log, and
was killed again before it could hear so. In a debug build the replicas came back at 484 to 489 MiB, and so survived by chance.

| Option | Verdict |
|---|---|
| Take less memory for a circle | It moves the size at which this happens. |
| Drop unpromised copies at a start | One replica that restarts would differ from the others. If all three agree to, a restart costs every handoff its copy. |
| Drop them if the last start died | It needs a mark on disk, and still cannot replay up to the drop. |
| **Keep the replayed runs unfolded until something needs them** | Built, in `replica/src/driver/deferred.rs`. No command changes, so replicas still agree. |

The copy's next step, a checkpoint or a fellow's refill folds them. A discard drops them. With that the replicas came back at 80 to 81 MiB (one run each way).

**What remains.** If the source cannot be asked and a checkpoint falls due first, as for a purge, the runs are folded all the same. That ends when the source answers. A promised copy is always folded.
Both are open. A checkpoint could store the runs as they were logged, but loads, refills and digests would all have to carry them. That was not tried, for lack of time.
The expected failure is `a_checkpoint_folds_no_copy_whose_source_is_silent_since_the_start`, in `replica/src/driver/tests.rs`. [K524](K524-a-renewed-mandate-folded-a-dead-copy.md) has what else folded them.
