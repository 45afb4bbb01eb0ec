# K1423: the guide's bots do not answer again after a loss

**Fixed.** If a loss took only a bot's answer, no command came again, and the answer waited in `lost()` for a choice that the bot never made.

The bots now turn `asksBeforeRepeating` off. [The decision](../decisions/after-a-loss-tell.md) has the other option. The test is in `guide.test.ts`.
