# K79: read errors ended a replica, or shut the server

**Found by** the tester of volumes, a model.

**How it showed.** One unreadable sector in a segment, the index, the manifest or a pack's table ended a replica at every start, with two whole peers beside it.
An error of 2 s on two logs left both "damaged", waiting for each other, until a restart.

**Cause.** At a start a device's error was never damage, and afterwards it always was. Neither was ever read again.

**Fix.**
- A start names the file and tries again each second. After five failures, and once both peers are whole and of the same history, it sets the files aside and refills. A store that seems damaged is also read again while it waits.
- A running log keeps reading the records that failed while it waits for its peers, and goes on if they come. So does a log that is alone.
- A trim had the mistake of [K75](K75-a-rewrite-stored-zeros.md): it copied an entry that it could not read as spoilt bytes, and removed the good segment. I found that by reading. It now changes nothing, and counts as a failed read.

**Tests.** `crates/log/tests/log/read_errors.rs`, and the last two of the server's `read_errors.rs`. All four failed before the fix.

The tester's scripts `volumes/3`, for each kind of file, and `volumes/7` pass, and so do their controls.

**Cost.** A bad sector delays a refill by four seconds. A running log whose peers are both whole still refills at its first failed read, which is safe and may be needless.
