# K157: a trunk lost its card

**Fixed. Found by** the tester of the record, a model.

**How it showed.** The replica of a home that had the trunk was paused for 1.5 s or more. Members who joined that authority's groups afterwards were stranded by a retirement, 24 of 24, however much they had used them.

**Cause.** An authority's replica held one weak reference to a card for each home, and each opening replaced it. During the pause a sibling opened a trunk of its own, and closed it again.
That left the first trunk open with no card, so no further group could keep one.

**Fix.** One reference for each open trunk. Sharing one card among a home's trunks would not do, since [they can differ](K146-a-trial-took-a-homes-place.md). It adds no call and no write.

**Test.** `a_trunks_card_outlasts_another_trunk_of_the_same_home`, in `crates/server/tests/server/telling_homes.rs`, was seen to fail without the fix.
The tester's script failed before with a pause and with a cut, and passes with both and with its control.
