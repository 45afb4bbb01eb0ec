# K2605: the limits added up to more than the memory

**Fixed on Linux.** Found by the developer of [K2600](K2600-readers-of-all-channels-kill-a-home.md), a model. With its tails capped, the home of `limits7/01` still grew by about 60 KiB for each refused user who stayed connected. The limit on connections alone allows for all of the memory, and groups, tails and answers have their parts besides.

| Option | Verdict |
|---|---|
| Shares that add up to one | A front would hold under half of the members that it holds well today, and what no limit counts would still be missed |
| Count allocations | A cost on every one, and blind to what the allocator keeps |
| **Ask the system, at most every 20 ms** | It sees all, also [HTTP/2's tables](K14-a-stranger-filled-the-memory.md) |

**Fix.** From 66% on, what can grow gets an eighth of its limit. A first draft had one mark for everything, at which idle readers would have held writers up for as long as they stayed.

**Cost.** A process that steadily uses over two thirds of its memory takes few new users. The simulation sees a shortage only where a test sets one. It was measured under `ulimit -d`, and in no control group. It was not driven to the limit on connections.

**Tests.** `a_process_that_is_short_of_memory_takes_few_new_tails_and_serves_those_it_has`, and those in `host/src/shortage.rs` and `net/src/seats.rs`.
