# K1427: a kicked member returns by a spent link

**Open.** Found by the tester of the clients, a model.

A member spends a `--with` link of one use, is kicked, and returns by it. This breaks I2.

**Cause,** by reading. `Link::is_shut_to` exempts its earlier users.

No fix was tried, for lack of time. It has no test.
