# A closed pipe dropped writes, with exit 0

**Found by** the tester of the clients, a model, with the script `clients/04`. `settings G --topic T --key k=v | head -1` set only the
topic. `invite revoke G LINK | head -1` printed "Revoked", and the link still admitted to hidden circles. Both exited 0. Another tester
saw once that `send >>file` on a full disk exits 1 after the write was saved, and that a fork then goes unmentioned.

**Cause.** Every print could end the command, and a closed pipe counted as success. That suits `tail` and `history` alone. By the same
mistake `status | head -1` and `invite diagnose | head -1` exited 0 for a server that was down. A failure to save evidence took the
place of the fork's own error, and a failure to save a group's file skipped all warnings.

**Fix.** A closed output ends only a command that has nothing left to do but print (`Output::until_closed`). The result of a change is
printed by `Output::done`, which cannot fail: a receipt that cannot be printed becomes a warning. A link is a secret and the whole
point of `invite create`, so that command still exits 1, and says that the link is lost. Forks and warnings are reported whatever
becomes of the profile.

| Option | Why, or why not |
|---|---|
| Make all writes, then print | Mends two loops, and leaves `status` and the full disk |
| Exit 1 on a closed pipe | `history \| head` would be an error, and a script would repeat a saved write |
| **A command asks to be ended by its reader** | Chosen: a new command is right by default |

**Tests.** The three in `crates/guildhall/tests/cli/exit_codes.rs` about a closed pipe, a receipt and a profile, and a new step in
`a_forking_server_is_caught_with_evidence`. All four failed without the fix. The script fails at `2f16cb8`, and passes now with and
without its control.

**Cost.** None.

## `join` and `key new` still exited 1 on a full disk

**Found by** the tester of the clients' fixes, a model, with the script `r-clients/5`. `join >/dev/full` exited 1 with the user in and a
one-use link spent. **Cause:** it did not print by `Output::done`, and nor did `key new`, `server init` and the two confirmations of
`server`. **Fix:** they warn and exit 0. What `join` could not print stays unread for `tail --resume`.
**Test:** `a_new_key_and_a_join_are_done_although_they_cannot_be_printed`, which failed without the fix. The script passes now, with and
without its control.
