# One fate for every copy

## The problem

Separate code decided when a standby's, a promised, a held, a released and a stopped copy went. [K87](../bugs/K87-a-stopped-tenure-was-kept-for-good.md), K1411 and K1412 each mended one of them.

## The rule

`crates/tenure/src/fate.rs` takes what the copy is and where the chain has gone, asks up to two questions, and says keep, shelve or erase. The log, the source and the watcher of stopped copies call it.
Its search lets the group be written, moved and restored, and holds it to both ends: nothing that has more is erased, and nothing that has no more stays.

Writing the table showed one more hole. A promised copy was erased when its source went on from a backup, although it had everything since. It is now shelved like a standby's. The successor may never
have heard of that target, so the target shows the owner's order. My first try showed the source's word for the copy, which comes only after the promise. `a_promised_copy_that_a_loss_passes_over_...` is the test.

| Option | Verdict |
|---|---|
| Shelve every copy that stops, for seven days, and compare nothing | Far less code. But purged text would stay for a week, and a copy with more would go after it. |
| **Shelve only past a loss, follow the purges, and erase once the successor has it all** | Built. It keeps the comparison. |

## What stays

- The search found that a copy goes at once when its server hears of a dismissal or of a handoff elsewhere. If a loss follows before that news arrives, it may have had more. To wait would break the promise of prompt erasure.
- No order can yet reopen the group from a target's shelved copy, since the chain lets a target declare a loss only as the very next record.
- A live promise is still dropped by `handoff/fate.rs`, on the same grounds, and a standby's spare by `spare.rs`.
