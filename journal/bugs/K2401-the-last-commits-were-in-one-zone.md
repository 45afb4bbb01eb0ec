# K2401: the last commits were in one zone

**Fixed.** Found by the tester of one server's core (`core7/15`), a model.

**How it showed.** Five voters in three zones were stopped in turn. The last two shared a zone, and 10 of 48 receipts went with it. A cut between two zones also left one zone with most of the voters.

**Cause.** Voters were voted out whatever their zones.

**Fix.** If the plan gives no zone a majority, every commit is in two zones, whoever is voted out (`zones.rs`). A zone that another voter still hears is not voted out. [The decision](../decisions/voting-out-keeps-saved.md) has the options.

**Test.** Three in `voting_out.rs`: stops in 40 random orders, a zone and then one more, and a cut.

**Cost.** Five voters that have lost a zone stop if the one voter of the third zone goes too, until it is back or is given up by `--lost`. They went on before. While two zones are cut off from each other, a replica in either cannot restart.
