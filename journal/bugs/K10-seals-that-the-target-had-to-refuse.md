# K10: Seals that the target had to refuse

Found by the tester of handoffs, a model, with the script `handoff/01`. The full target's lost tries were known from reading.

A quiet group was handed off while the source's time was over 2 hours ahead of the target's. It was released, and nobody served it for hours. The source
tried again a hundred times a second.

## Cause

Old commits verify, so the copy was promised. The seals' time was past the promise, so the source waited for `Ready`, which says nothing of time, and released.
Each failure was followed by an offer, whose success reset the backoff. Apart from this, a full target charged its allowance for tries that its log never took.

## Fix

- The source aborts with `Clocks` at the promise, before the freeze.
- The freeze records the latest time for the seals, and the machine turns a later release into an abort. That also binds a leader that was elected during the freeze, and a release that is logged late.
- An offer does not reset the backoff.
- A try that the target's log could not take is refunded.

A commit that is too far ahead now gets `Clocks` too. At first the target also dropped the copy, as for any flaw. Another request was then told `No` sooner,
and the owner heard "did not verify". The copy now stays until the source has given it up.

## Tests

Each was seen to fail without the fix.

- `a_target_that_is_far_ahead_or_behind_is_not_given_the_group` and `a_source_whose_time_passes_the_targets_limit_during_the_freeze_does_not_release`, in `crates/server/tests/server/handoff_times.rs`
- `a_full_target_takes_the_remainder_however_often_its_log_could_not`, in `promises.rs`

The script passes in both stories, with and without its control.

## Cost, and what is left

A source that is down for over 5 minutes while frozen aborts, where it went on. A try whose caller hangs up before the log has answered stays charged,
or a source could write to a full disk without end.

## A client of the last release called the server a liar

Found by the tester of the handoffs' fixes, a model. `Clocks` was a new variant of a signed verdict, within one wire version, so that client could not decode it.

The authority now signs `Declined`, and the fault follows the frame as addition 0. Homes pass a frame on whole. The Rust client turns the two back into `Clocks`, and both clients refuse the variant in a verdict.
An earlier client says "declined". The tests are `a_fault_of_clocks_is_signed_as_an_outcome_that_the_last_release_knows`, seen to fail without the change, and `a_home_passes_a_fault_of_clocks_on`,
in `handoff_times.rs`. The tester's script passes, with and without its control.
