# K223: the page gave up during a hold

**Fixed**, and never released. Found by CI: the page's test of a loss failed.

**How it showed.** A server is restored, and holds its groups until they are reopened. A page whose tail asked in that moment was told that the group is stopped, and never asked again. So it went on showing a lost message as saved.
That was 3 runs of 8. In the others the reopening came first.

**Cause.** `Stopped` was final, since nothing could end a hold. Reopening changed that, and the page was not told.

**First fix.** The page said that the group is stopped, kept asking every 2 to 4 s, and loaded itself again once the group answered.

**Second reading**, by another model. It passed the test, but at the wrong layer. The reload threw away every draft, and the unsent messages too if the user agreed to the browser's question, while the box went on taking text
for a session that had ended. A server that answered snapshots and said `Stopped` to tails had no bound on the reloads. Every other program on the library still ended at a hold.

**Fix.** The TypeScript session no longer takes `Stopped` as final: it reports `Reconnecting`, and backs off as in any outage. The page's reload is gone, and it waits by itself only for its first opening.
A new test holds the group until the page has said so, and then finds its draft. A Rust session reports the hold, and goes on when it is next called. `tail` exits with the reason.

The manual went on saying that the page reloads, and now says this.
