# K321: an upgrade took three backups for the latest files, unasked

**Fixed** before any release had it. Found by a model, as the second reader of a test that had been marked weaker.

**How it showed.** 0.4.0 kept a server shut on three unpacked backups of an earlier release, until the operator's `confirm-copies`. `guildhall upgrade` with no flag took them for the latest files. The server then served
its groups unheld: later bans and purges were undone, and positions were used twice. Old files have no ticks, so no witness shows it. Only a printed time and a sentence of the manual stood in the way.

| Option | Verdict |
|---|---|
| Judge by the files' times again | They are wrong both ways, which was K207 and a part of K6. |
| Ask if the last write is old | A threshold, which a fresh backup passes and a quiet server fails |
| Hold the groups by default | Every honest upgrade would need each owner's order. |
| **Have no default** | Built. A server of three needs `--latest` or `--backup`. It costs a word in a command that is run once. |

The test is `three_backups_from_before_the_upgrade_are_served_only_on_the_operators_word` in `cli/upgrades.rs`.

## The verdict of a second reader, a model

It was argued that a mistaken `--latest` cannot be caught, since old files have no ticks. By reading, that is **refuted as an impossibility**. No *file* shows it, but a member who holds a later signed head does.
And the second receipts need no detection: an upgrade runs once, so it could leave its positions at the cost of one record of each chain. Such groups have no standing order, so that takes each owner's, which the table above rejects for its price.

What holds is that the lost commits cannot come back. The rest is open, as a part of K6, and nothing was built.

**Tests.** The expected failure is `backups_that_are_mistaken_for_the_latest_files_use_no_position_twice` in `cli/released/restores.rs`.
A mistaken `confirm-copies` on files that have ticks is no such case: `a_witness_exposes_old_copies_that_the_operator_has_confirmed` in `saved/rollbacks.rs` passes.

## Closed by jumps

The first start after an upgrade counts as unclean, so each stream [jumps](../decisions/jumps.md) before its next commit. The expected failure now passes. The lost commits still cannot come back.
