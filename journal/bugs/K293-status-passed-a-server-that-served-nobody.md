# K293: `status` and `/health` passed a server that turned everyone away

**Fixed.** Found twice by a model that ran servers by the manual.

**How it showed.** After a restore every group was held and every `send` failed, while `status` exited 0 and `/health` gave 200. A home with no room for accounts passed too, and so did a server whose disks were full.

**Cause.** The verdict looked at the replicas, and at one case of the server, a full group. The rest was only printed, or not even that.

**Fix.** There are two verdicts, in `commands/verdict.rs`: on the replicas, and on whether the server turns honest users away. `status` needs both.

| Choice | Why |
|---|---|
| `status --wait` only warns of the second | A rolling restart goes by it. More memory takes a restart, and a restore is followed by a wait and then the reopening. |
| `/health` fails only when every group is held | One group whose owner is gone may stay held for good. `status` and `held_groups` show any. |
| `/health?replica` is the old answer | A balancer that dropped all three replicas would cut off the accounts, and tell members "unreachable" in place of "stopped". A query works on earlier releases too, so it can be set before the upgrade. |

`status` also said "start or replace a missing one" when all had answered, and "check the disks" for history that no replica has.

**Tests.** `assert_held` in `crates/guildhall/tests/cli/operating.rs`, and `a_home_with_no_room_for_accounts_says_so_to_its_operator_and_to_a_newcomer` in `crates/server/tests/server/growth.rs`.
