# K2200: a young server waited for its homes after its upgrade

**Fixed.** Found by a model, with processes of 0.6.0. A server was upgraded before its members' homes, and served no group until `server confirm silence`.

**Cause.** After a crash, a home of another version [counts as silent](K1222-a-former-server-of-0.5.0-is-never-called.md), except at the first start on an earlier release's files. That was read from the first log's checkpoint, and a log that had none yet passed for this release's.

**Fix.** A replayed command of an earlier release shows it too.

**Test.** Only on real processes, where it failed before. Every fixture has a checkpoint, so CI does not have it.
