# K152: an open page never recovers a lost account

**Fixed.** Found by the tester of the clients, a model, on real processes, with a control that passed. Release 0.3.0 has it too.

**How it showed.** A home of one replica came back with an empty disk, and the authority had no web address. After 150 s the page still said that it would catch up.

**Cause.** The page registered only on entering. And the library dropped the home's `NotRegistered` once it had left that home, since only its checks then call it.

**Fix.** `Unreachable` lists that answer, and the page registers again when it sees it. The first attempt changed only the page, and the tester's case still failed. It now passes in about 30 s in all.

**Test.** The last of `staleness.test.ts`, where the home's answer is played.

**Cost.** Recovery waits for one request to fail, up to 20 s.
