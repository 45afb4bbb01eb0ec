# K701: retention missed messages from an outbox or a replaced key

Found by the testers of the record and of the clients, both models (the cases `ledger/01` and `devices/01`). Such a message stayed until a later plain one expired. The page sends everything by its outbox.

**Cause.** The search for the oldest message used the import's fast test, `Slot::message_author`, which takes only messages with an empty annex.

**Fix.** It looks for any message that is not withheld. The fast test is now `bare_message_author`, and its one other caller decodes whatever it does not take.
The search starts afresh with each leader, so nothing is migrated. Text that 0.5.0 had left overdue was out of every file 10 s after the upgrade, in one run on real processes. It costs nothing.

**Tests.** `replayed/retention.rs`, where both messages stayed without the fix. The simulation's `Replays` failed in 6 of 6 seeds.
