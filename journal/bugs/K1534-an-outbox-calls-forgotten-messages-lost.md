# K1534: an outbox calls saved messages lost once it has forgotten their text

**Fixed.** Found by a tester, a model. In a stream that the user had left, only an item with content became `Unknown`. Now each does. The page also said of such an item that its author had been removed, and now speaks of the loss.
