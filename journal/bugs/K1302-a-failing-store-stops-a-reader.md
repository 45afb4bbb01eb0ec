# K1302: a full or read-only store stopped a reader

**Fixed.** Found by the reviewer of the clients' fixes, a model, on real processes. The control and 0.5.0 passed.

**How it showed.** With the profile on a full or read-only disk, `tail --no-follow` printed no message and exited 6. 0.5.0 printed them, with a warning.

**Cause.** K630's second fix had a session fail unless the store could count it as reading on, because its next run trusted that count.

**Fix.** Since [K1300](K1300-a-resumed-reader-misses-a-loss.md) a next run trusts no store, so the session goes on. The view's `outlastsStore` is deleted.
That alone did not mend `tail`. Its first timed save raced its first event, now mostly won, and ended it. A failed save now ends it only once it has caught up.

**Tests.** `a_session_reads_on_while_its_store_fails` with its twin in `empty-losses.test.ts`, and `a_tail_catches_up_although_…`, all seen to fail.
