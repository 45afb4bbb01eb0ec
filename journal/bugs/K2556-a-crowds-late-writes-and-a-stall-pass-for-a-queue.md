# K2556: a crowd's late writes and a stall pass for a queue

**Open.** Found by the model that mended [K2551](K2551-a-stutter-passed-for-a-full-link.md), in the pacer's model of a link. It was not seen on real processes.

**How it shows.** A wide link stalls for 115 ms in each 230. Readers are woken in crowds at ten times the mean rate, and are all busy together half of the time. The pacer then carries 40 to 90% of what is offered, and would send users on. It ends with the stalls.

**Cause.** A crowd's writes are late, and then meet the last 20 to 60 ms of a stall. That is what a queue looks like, and nothing is sent soon enough afterwards to show that the delay ended by itself.

Designs under which this is harmless let a link that is really full collapse: see [a queue or a stall](../decisions/a-queue-or-a-stall.md).

**Expected failure.** `nor_does_one_that_stalls_half_of_the_time_amid_crowds_of_readers_who_are_busy_together`, in `flow/src/link_rate/tests.rs`.
