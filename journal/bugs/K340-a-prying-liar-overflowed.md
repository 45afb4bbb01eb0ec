# K340: a lying home of the simulation panicked

**Fixed.** The simulation's own fault, and not the product's. Found by seed 9001663 at `c53b3765`.

One liar changed a head's position in a snapshot. Its ally remembered that position, and later added to it to pry a little further, which overflowed. The sum now saturates.
The test is `a_home_pries_from_the_largest_position` in `sim/src/dishonest/trunks.rs`.
