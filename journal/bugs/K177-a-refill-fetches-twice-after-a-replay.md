# K177: a refill that begins during a replay fetches the history twice

**Fixed.** Found by the model that made the attempt at [K67](K67-two-faults-lose-commits-silently.md), whose timing met it for 6 seeds of 66. Release 0.3.0 has it too.

**How it showed.** A replica came back behind a link of 2 Mbit/s, with 3 MB of its own log to replay from a slow disk. In the simulated world its refill failed after 37 s and began again,
so it took 79 s in place of 40.

**Cause.** A fetch builds on the replica's state, and may store nothing once more commands have been applied. It looked only when it first stored a block, which can be after 8 MiB of each of eight streams.

**Fix.** The applier ends a fetch as soon as it applies another entry. The next round follows in half a second, and gets its manifest as a difference. The same refill takes 41 s.

On real processes, a replica had 22 MB to replay and 10 MB to fetch at 4 Mbit/s. Each figure is of one run on a busy machine.

| Program | Until it served | On its link |
|---|---|---|
| 0.3.0, which also lost four rounds to another failure | 99 s | 48 MB |
| Before the fix | 57 s | 28 MB |
| With it | 22 s | 10 MB |

| Option | Why not |
|---|---|
| Wait for the replay before the fetch | A replica can learn later that more of its entries are committed. |
| Apply nothing during a fetch | A new leader may still have the entries, which is the quicker way to catch up. |

**Test.** `a_refill_that_begins_while_the_replica_replays_its_own_log_fetches_the_history_once`, in the server's `refills.rs`.

**Cost.** While a replay lasts, the replica asks for a manifest and logs a warning up to twice a second. A small refill that stores no block used to survive a replay, and now waits for its end.
