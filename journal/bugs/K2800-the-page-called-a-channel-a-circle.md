# K2800: the page called a public channel a private circle

**Fixed.** A tester, which was a model, found it (`page7`, 1 and 5). A lost post in a channel that was not followed, and every post of another tab there, was listed under "a circle that you are no longer in".

**Cause.** The outbox's rows took a stream that was not on screen for one that the user had left, and chose the name once.

**Fix.** A channel is named from the group's list, also when that comes later. A post that has landed in a channel which the tab does not follow has no row.

**Tests.** `lost-channels.test.ts`, and "a tab lists nothing that another has posted in a channel".
