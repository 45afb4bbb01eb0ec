# K38: a write failed after the clock was set, or after a suspend

**Found by** the tester of the clients and two others, all models.

| How it showed | Cause | Fix |
|---|---|---|
| TypeScript: the write after a step of the wall clock was refused, or ended as unknown | It kept an offset from the wall clock for good | It counts forward by the steady clock, and asks again once the two have parted by 10 s |
| Rust: the write after a suspend ended as unknown | A signed time was fresh for 60 s of a clock that stands still in a suspend | It must be fresh by both clocks |
| The program aborted with a clock before 1970, and TypeScript could not join | The TLS library's clock panics there. A negative deadline has no encoding. | Pinned TLS reads no clock, since it checks no date. The first guess is clamped. |

A step and a suspend look the same from inside, so neither clock is believed. **Cost:** one request after either.

**Tests.** `the_first_write_after_a_suspend_is_saved`, and three in `patience.test.ts`; all were seen to fail without the fix. `a_handshake_does_not_read_the_machines_clock` in `net`
only holds the setting, since a test cannot set the machine's clock.

**Scripts.** The testers' `clients/12`, `returns/2` and `older/12`.

**Left as it is.** A write whose request is under way when a long suspend begins may have arrived, so it ends as `OutcomeUnknown`.
