# K1200: slots with one hash made a copy's import quadratic

**Fixed.** The lead, a model, found it because one test of copies had come to take over four minutes.

**Cause.** Since [K62](K62-a-source-leaves-commits-out.md), a copy's index of retries holds old slots too. Its hash table took a place for each row, so rows with one key made one long probe.
A source chooses the hashes of withheld slots. With a few hundred thousand equal ones it held the target's log for minutes, at each replay too.

**Fix.** A key has one place, for its last row, and a repeated row points to the one before. Rows that repeat nothing take no more room than they did.
To drop the repeats was not tried: clones of the index share a table, and each must see only its own rows.

**Test.** `rows_of_one_key_take_one_place_so_that_they_slow_no_insertion`, in `machine/src/history/retries.rs`.
`a_copy_that_waits_for_a_checkpoint_gets_one_however_large_the_states_are` went from about 280 s to 17 s, the latter on a busy machine.
