# K1420 to K1422: three more groups that a replacement missed

**Fixed.** Found by the tester of the clients, a model, on real processes. Each time `key replace` exited 0, and the old key went on reading and writing.

| Id | Story | Cause | Fix |
|---|---|---|---|
| K1420 | The phone runs `home clear`, and joins. | With no home a deposit did nothing, and the vault still passed for whole. | Both libraries list groups at the last former home. The command line does so at each join, founding and `key sync`. |
| K1421 | A phone that has groups gets its home by `key restore SERVER`. | A restore only read the vault. | It deposits if the profile has a group that no vault lists. That stays due until the home has answered. |
| K1422 | A profile with no home has one damaged group file. | Such a group was left out, with a warning. | It counts by its id. Unless a home knows the way, the command fails and names it. |

For K1420, a mark in the vault at `home clear` was weighed. It would fail the next replacement even if nothing was joined, and `--all-listed` would take it off while the phone still had no home.

**Cost.** A home that was cleared sees when the user joins or founds a group, and from which address, but not which group. If it is silent, that takes one time-out and a warning. Only the next of those commands tries again, and until then this is [K1291](K1291-a-join-that-the-home-missed.md).

**Tests.** In `stolen_devices.rs`: `a_device_that_has_cleared_its_home_hides_no_group`, `a_restore_lists_the_groups_that_its_device_had_before` and `a_replacement_does_not_pass_over_a_group_whose_file_is_damaged`. In `recovery.test.ts`: "a client that does without a home…". All were seen to fail.
