# K2718: TypeScript's retraction of all spared a lost channel

**Fixed.** A tester, which was a model, found it in this round. The text stayed listed as lost, and was posted again with the channel.

**Cause.** Only the channels that are listed now were withdrawn from.

**Fix.** All are, as in Rust.

**Test.** `retracting all drops a text whose channel is lost`.
