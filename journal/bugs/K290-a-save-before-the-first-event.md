# K290: a state that was saved before the first event skipped messages

**Fixed.** Found by a model that wrote a bot from the manual.

**How it showed.** The bot joined, saved and stopped before it read an event. 200 messages later its `resume` delivered 50, and said `CaughtUp`. Both libraries did so, and the command line if `join` was killed before it printed.

**Cause.** The first cursors were set when the `Snapshot` event was handed over. Until then the state looked like that of a group which has never been read, and that starts with a first screen.

**Fix.** They are set when the session opens. See [one saved state](../decisions/one-saved-state.md).

**Tests.** `a_state_that_is_saved_after_any_number_of_a_joins_events_skips_and_repeats_nothing` in `crates/client/tests/client/cursors.rs`, and its twin in `cursors.test.ts`.
