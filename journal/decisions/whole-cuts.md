# A copy folds only whole cuts

**Problem.** [K420](../bugs/K420-copies-that-cannot-be-gone-on-from.md): a promised copy and a standby's must be fit to reopen at any moment, and a cut can take many requests.

| Option | Verdict |
|---|---|
| Keep the last whole view beside the working one, and go back to it | Both would share stored blocks, which only ever grow and withhold more. Refills, backups and caches rest on that. |
| Fold ahead on a clone that is never stored | Every step that changes the tenure would have to change two, and a start would refold one |
| Let a loss excuse a withheld slot | Any reopening could then hide any message |
| Make a second copy whenever a cut takes two requests | Three seconds of outage would cost a whole copy, and twice the memory |
| **Link what comes, keep it in a backlog, and fold it as one command** | Chosen. The import behind it is unchanged. [It had been rejected](standby.md) as unbounded. |

Only the last was built. Three things make it hold.

- **The source cuts a long pass by time,** at about 1 MiB. A group's time never falls along its log, so its commits up to any second are a state that it has had. That needs no memory of earlier views, and so works under a new leader.
- **The backlog has a limit** of 8 MiB, and a seal for each stream. A purge may lie several cuts after its slot, and those wait together. Past the limit a standby makes a second copy, which it did past 512 KiB before, and a handoff aborts.
- **The heads are compared before anything is folded,** and a backlog that fails is dropped. A first design folded at each step to see whether it fitted, so a source could have had 8 MiB folded for each empty request.

The notice's passes now end with cuts too. They overlap, so even passes of one request each could land out of order.

**Costs.** Slots outside whole blocks are hashed twice. A catch-up waits a round trip for each cut. One command can fold 8 MiB where it was 512 KiB. None of these was measured alone.
