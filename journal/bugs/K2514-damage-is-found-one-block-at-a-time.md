# K2514: damage is found one block at a time

**Fixed.** Found by the simulation, with seed 71001877 of 0.7.0. A model traced it. A reader who could reach only one replica did not get through a history in 20 s.

**Cause.** A file of that replica had been cut off, with many blocks in it. Each read found one damaged block and was refused, and the reader's pauses grew. The check of the whole store was not due for ten minutes.

**Fix.** Any damage has the whole store checked at once, on the background threads, and at most once in ten minutes.

**Cost.** That reads every stored byte.

**Test.** `one_damaged_block_has_the_others_found_before_any_reader_meets_them`. The seed replays only on 0.7.0, so the fix was also put into that, to act once the faults have ended. Seed 71001877 then passed, and without it gave the same trace as before.
