# "Refused, and nothing changed" was said after a change, and of an outage

**Found by** the tester of the clients and the tester with the recorded run, both models, with the scripts `clients/05`, `record/4a`
and `record/4b`. The order that comes to no attempt had been admitted in `loose-ends.md`.

| Seen | Cause | Fix |
|---|---|---|
| `settings` exited 6 with retention set | The last of several writes was reported | Sizes are checked first. A later refusal is exit 8, `partly_done`. |
| `invite revoke LINK` exited 6 after revoking | The same, and a refusal could hide an unknown outcome | An invite that is gone already is no failure beside one that was revoked. An unknown outcome comes first. |
| `invite create --with` exited 6 with an invite published | The same, in `Group::invite` | Roles are checked first. The library says `PartlyDone`. |
| `join` failed, and the user was in the link's second circle | Only the first invite was looked at | It fails only if the user is in none of the link's streams |
| By reading: `join` exited 6 for `Full` | That is unsigned, and another replica may have taken the join | An unknown outcome, as for any write |
| `tail` exited 6 in an outage, if the home had lost the account | The home's old no outranked "unreachable" | Once the authority was tried itself, a home's no is only listed. Nor does its lie end a session that reopens. |
| `handoff` exited 6, and the group moved | The same. And any error passed for the order's outcome. | Once an order names its attempt, only a signed verdict ends it. Anything else is `HandoffUnknown`, exit 7. |

The last also covers a source that says `Full` to an order: a kept copy can still begin that attempt until it expires, and the owner
is now told that it may. TypeScript was not changed: its `Full` for a join claims nothing, it has no call of several writes and no handoff, and it lists a home's no under `Unreachable`.

**Options.** Exit 7 for a partial result would tell a script to read the stream, when the outcome is known. Taking the published invites
back would be more writes that can fail, for invites whose secrets nobody holds.

**Tests.** The five in `crates/client/tests/client/refusals.rs`, and two in `crates/guildhall/tests/cli/exit_codes.rs`. All seven failed
without their fix. The three scripts fail at `2f16cb8`, and pass now with and without their controls.

**A test that changed.** In `joins.rs`, a join by someone unknown to their home, with the authority down, expected `NotRegistered`. That
is the bug. It now expects a passing error that names the missing account, and `NotRegistered` where no other source is known.

**Cost.** Two more variants of `Error`, and one more exit code. An owner with no home whose source goes down during a handoff gets 7, not 3.
