# K754: after a change of home, a stolen phone outlives `key replace`

**Fixed.** Found by the tester of a season of use, a model (the case `season/01`). The laptop changes home, the phone then joins a group, and the laptop replaces the key. That exits 0, and the phone still writes there.

**Cause.** The former account stays open, so the phone goes on depositing there. A replacement reads only the present vault.

**Fix.** Each vault names the user's other homes, and a replacement or a restore reads them all. It first gives each the new certificate and then reads it again, so a group that the old key lists meanwhile is told too.
A home that does not answer makes it fail. See [the decision](../decisions/whole-list-of-groups.md). It costs four more calls to each home.

**Tests.** In `crates/guildhall/tests/cli/stolen_devices.rs`: `a_replacement_reaches_a_group_that_only_the_former_home_lists`, the mirror case `a_device_that_is_still_at_the_former_home_reaches_what_the_new_one_lists`, and a home that is gone.
`recovery.test.ts` has both directions for TypeScript. The case passes.
