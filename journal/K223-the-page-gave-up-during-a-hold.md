# K223: the page gave up during a hold

**Fixed**, and never released. Found by CI: the page's test of a loss failed.

**How it showed.** A server is restored, and holds its groups until they are reopened. A page whose tail asked in that moment was told that the group is stopped, and never asked again. So it went on showing a lost message as saved.
That was 3 runs of 8. In the others the reopening came first.

**Cause.** `Stopped` was final, since nothing could end a hold. Reopening changed that, and the page was not told.

**Fix.** The page says that the group is stopped, keeps asking as it does in an outage, and loads itself again once the group answers. The test is unchanged.

**Left.** A draft does not outlast that reload. Both libraries' sessions and `tail` still end at a hold, and should wait too. Nobody else has read this fix.
