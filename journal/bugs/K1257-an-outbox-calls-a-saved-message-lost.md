# K1257: an outbox called a saved message lost

**The false word is fixed** in both libraries. Found by the tester of the record, a model: a bot was removed from a circle in the last minute before a rescue that lost nothing.

**Cause.** An item that may be lost failed as one that is.

**Fix.** It fails as `Unknown`. To stay `Sent`, as the tester's script wants, would be K768 again, since an outsider cannot tell the two apart. That is [K772](K772-a-lost-place-is-told-no-loss.md).

**Test.** `an_item_that_cannot_be_looked_for_is_not_called_lost`, seen to fail.
An item whose content is no longer kept still says `Lost`. As `Unknown` it failed the seeded test, whose program retries those.
