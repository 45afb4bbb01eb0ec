# An operator's say over accounts and groups

**Problem.** A model that ran a public server found that one account wrote 192 MB in ten seconds and nothing named it. An unlawful group could be removed only by destroying the server.

**Where blocks live.**

| Option | Verdict |
|---|---|
| In the config, reloaded | Three files that can differ, and no backup has them. A deletion and a token's uses need the log anyway. |
| In the first log alone | A read confirms only its group's log, so a lagging replica would serve a blocked user, or each join would need a second round. |
| **One table of rulings in each log** | Chosen. A user's block is written to all, the first last, so a list shows only what holds everywhere. Checkpoints, refills, backups and digests took a line each. |

The log itself turns a blocked write away, so a replica that has missed the block cannot slip one in. With no rulings the check is a look at an empty map.

**An unsigned `Problem`, not a `Refusal`.** A signed refusal is final for an entry, so it needs a record in the log, which would let the blocked go on writing to the disk. The price is that a write which meets a block or a quota has an unknown outcome, as with `Full`.

**The owner still reads.** The first plan let only the order to hand off through. But a client takes a snapshot first, for the heads that the target must have, and a handoff gives the owner's chosen server everything anyway.

**Who has stored what.** A stored count for each author would cost every commit a write to a persistent map, and a purge could not lower it without reading the slots. So `admin writers` reads the history: 260 MB took 0.16 s from the page cache.

**What the tests found.** A tail that had lost its grant was sent all that was due, on the assumption that a removal commit lay ahead. A blocked user has none, so a reader who stayed behind could have read on. It now stops where the feed ended.
Two of 200 seeds of `--focus Takedowns` deleted a group before its former server had heard that all three replicas held it. That server then kept its copy for good. A deleted tenure now counts as one that began.
By reading, a deleted group would have looked lost to the next backup, and unanswered to `server retire`. So each deleted tenure keeps a row for good.

**Left out.** A home does not stop its users from reaching another server's group, since they can call it directly.
