# K440: a phrase that was saved after the backup stopped the reopened group

**Fixed**, before any release. The test is `an_owner_who_saved_her_phrase_after_the_backup_keeps_the_reopened_group`.

A model that wrote neither feature found it on real processes. An owner runs `key saved`, which adds a record to her chain. The server is restored from an earlier backup, and reopened with no witness.
Her branch wins, so she runs `group reopen`, as the manual says. That stopped the group for everyone, and was then refused.

[An overruling order](../decisions/overruling-a-branch.md) had one signature, which had to be by the owner key of both branches. Here one knows her by her first key, and the other by her recovery key.

| Option | Verdict |
|---|---|
| Let her first key overrule | So could its thief |
| Count any later record by the recovery key as its word | She could be led to sign one on a thief's branch, without knowing what it overrules |
| Put the branch that she leaves inside the record | It would also mend [K441](K441-a-new-owner-cannot-overrule.md). But records would nest, and need a bound. |
| **A second signature, by the key of the branch that she leaves** | Built, and then replaced by the row above. `Chain::contest` no longer rebuilds a chain to find the signer. |

The `Overruling` also brings that key, and a withdrawn standing order, to the branch that goes on. Before, overruling gave the server its standing order back unannounced.

A wrong guess: that a new device, which adds the recovery key to the reopened branch unasked, would shut out those who had seen the first such record. In the one run that was made, with the authority as her home, they all went on.
