# K791: `roster` calls honest servers liars during a rescue

**Fixed.** Found by the tester of the fronts, a model: the case `fronts/06`.

**Cause.** A Rust listing took the latest verified head once, before its exchange. The exchange then learned of the loss and asked again, and the answer was held to the lost head. So any listing that was the first call after a loss failed. TypeScript checked for that already.

**Fix.** The head is taken for each try, as a read's are. The case then showed about one `roster` in six exiting 6 with `StaleChain`, which no server had said. Both clients now read a roster again if a loss interrupts it.

**A wrong guess.** A roster's replay compares a purge's targets with a row's `naming`, which looked like positions against indexes. "Mending" that made the new test fail with `Rows`: `singles` gives indexes. The change went, and the test stays.

**Tests.** `a_listing_that_is_the_first_to_meet_a_loss_accuses_nobody`, and `a_roster_that_a_loss_interrupts_is_read_again` with its twin in TypeScript.
