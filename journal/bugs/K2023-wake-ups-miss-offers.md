# K2023: wake-ups miss an offer, or come in vain

**Fixed.** A watch said only whether the user had offers. So the home took those that it found within 10 s for known, and later ones for news. A further offer in those seconds woke nobody, and each new leader woke every user who had one.

**Fix.** A watch has the digest of the offers that the device knows, and the watcher's tail starts from it.

A grant's digest also counts the offers made while the user reads, which no device knows. That count is now in its last eight bytes, and is left out of the first comparison.
Otherwise a user with a tail open elsewhere would be woken again as soon as they asked.

**Test.** `a_user_with_offers_is_woken_by_each_further_one_and_by_no_change_of_leader`, seen to fail.
