# K635: an interrupted rescue waits for the lost server

**Fixed.** The tester of handoffs and rescues, a model, staged it as the case `rescue/21`. The record was shown before anything was stored. [Now it is stored first](../decisions/store-a-loss-then-show-it.md).
The test is `a_rescue_that_a_power_cut_has_interrupted_finishes_by_itself`.

## In 0.5.0

It costs time only. Found by `rescued-apps` in `checks/`, on real processes. It has no expected failure, since the moment has so far been hit only by chance.

The standby is killed whole after its witnesses have filed its loss, and before it has begun the tenure. It does not finish by itself when it is back.
The owner's `rescue` then waits, and exits 3. A repeat succeeds, but first waits as long again.

With a lost server that refuses connections, each wait was 2 s, in the one try of 30 that hit the moment. With one whose fronts still ran, two rescues took 42 and 43 s in place of 2 to 6, which fits two time limits.
That the wait is for the lost server follows from those times, and was not traced in the code.
