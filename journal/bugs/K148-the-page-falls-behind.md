# K148: the page falls minutes behind, and stays green

**Fixed.** Found by the tester of the clients, a model, on real processes, with a control that passed. Release 0.3.0 has it too.

**How it showed.** With 150 messages a second over 250 circles for 40 s, a purged message stayed on screen for 30 to 140 s, by the machine's load, with Live tail green.

**Cause.** Each event rebuilt the list of streams, forced a layout and saved the whole group. Nothing told the page that it was behind.

**Fix.** An event draws its own stream's button, hidden timelines are not measured, and heads are saved at most once a second. Receipts are saved at once.
The tail is not green while its commits are over 5 s old by the last snapshot's time. Spot checks come too seldom for that.
The same load now shows the purge after 0.05 s. On a much busier machine it took 5.1 s, and the tail was not green.

**Two leads of the same tester.** A stale tab saved its heads over another's later ones. It now takes those on first (`Group.merge`), and checks them as it does receipts.
After a rollback the page said that it would catch up, and sent messages into the other history. It now says what has happened, and keeps a new message in the box.

**Tests.** The first four of `staleness.test.ts`. The other tab and the rollback are played by storing a later head.

**Cost.** A browser that crashes loses up to a second of heads.

**Rival branches.** A tab that stayed on one overwrote the state of a tab that had changed to the other. It now leaves that in the store, and adds only its writes and markers, as Rust does. The last test of `branches.test.ts` was seen to fail.
