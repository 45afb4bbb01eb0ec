# K1943: a phrase from the bindings restored nothing

**Problem.** The bindings gave a user a recovery phrase, but never left their keys and groups with the home. `key restore` then found no account, and `key replace` none of their groups.

| Option | Verdict |
|---|---|
| Export `deposit`, and say when to call it | An app that forgets it loses its users' accounts, and nothing shows that. |
| `join` and `found` wait for it | A silent home would hold a join up. |
| **`register` waits for it. `join`, `found` and `load` ask in the background.** | Built. `load` makes up for a run that ended too early, and `deposit` waits for an app that wants to know. |

The test is `test_the_phrase_restores_a_user_with_their_groups`.
