# K1480: A false head left no evidence

**The simulation's rule was wrong, and is replaced.** A sweep found it in one of 3,000 seeds. It was traced with seed 731001948, which failed alike at 0.6.0.

Tenure 1 signed a false head for the dupe, and had ended by the time of her next write. That write got tenure 2's receipt for the same position, and failed with `Forked`, whose evidence has the false signature.
The seal outranks an ended tenure's heads, so her client then gave the false one up, as it should. The rule looked for the signature only in her saved state.

It now also passes if the tenure has ended, and the write has handed her evidence that checks, names that tenure and holds that very signature. The seed passes with it. Any other loss of the signature still fails.
