# Provisional ticks

**The problem.** A tick that a server has signed and lacks shows a rollback. But a trial of a backup, or a start on the wrong disks, has the same key. Once such a copy had any work it ticked, and [stopped the real server](../bugs/K2650-a-mere-copy-stopped-the-real-server.md). It cannot just keep silent: it may be the real one, and its new groups and its words need the same protection.

| Option, weighed on paper | Outcome |
|---|---|
| Take no founding while a twin is heard | It misses the wrong disks, beside which nothing runs. |
| Take no group, feed or lease row until the first reopening | A restored witness whose own groups wait for their owners would renew no lease for as long. |
| Take them, and sign no tick | A rollback of the restored server would break its words unseen. |
| A new field in the tick | Witnesses of 0.7.0 could not keep it. |
| **Mark the run's name until the first declared loss** | Chosen. It needs no new format or state: a log is provisional while all its runs since the hold are. |

A copy that has declared no loss has signed nothing for the original's groups, so the original serves on. It may have stood in as a witness or a standby, so the original doubts those rows, once for each run. A provisional server that lacks a provisional tick holds its groups as before.

A first draft forgot that a witness keeps only three runs. A copy's restarts would have pushed out the tick that shows a true rollback of the original. So provisional runs get one place, and three of them, which only an earlier release keeps, still count as a loss.
