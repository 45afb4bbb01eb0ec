# A backup is published in one step, and keeps twice what the rest depends on

**The problem.** A backup was a store for each log, each with its own step of publishing and no spare copy of anything. Runs that failed left mixtures (K741), and one bit in a manifest, a pack's table or a group's state cost a group or everything (K739, K325). A replica has two fellows for that. A backup is needed when they are gone.

None of the options that lost was built, so there are no figures for them.

## Publishing

| Option | Verdict |
|---|---|
| Stage all logs, then publish each in turn | Mends refusals, but a crash between two renames still leaves a mixture. |
| One store for all logs | Every log's root has the same key, backups of 0.5.0 would need converting, and a lost manifest would cost all logs. |
| **One file with a copy of every manifest** | Renaming it publishes all. Each store then writes its own manifest, and an opening takes the later of the two. So the same file is each manifest's spare, and a directory of 0.5.0 opens as it is. |

The logs' cuts are still taken at slightly different moments. Only rulings on users span logs, and a restore takes those from the first.

## Damage

| Option | Verdict |
|---|---|
| Only salvage what can be read | One file usually has all of a log's state, and so its accounts and signing keys. |
| Each value of state twice in its pack | Survives a bit, but not a missing file or a bad table. |
| Parity over the packs | Covers history too, but every erasure would rewrite parity, which holds purged text as well. |
| **A twin file for each pack** | It has the table, and the values too unless they are full blocks. It is made and removed with its pack, so erasure needs nothing new. |

So one fault costs at most the full blocks that it struck. The price is state twice on disk, and a second file to sync for each pack.

## Mending

A run cannot mend what it has not seen, so it reads all of the backup at its start, and daily with `--follow`. That is a local read of every byte, where a run used to read only the state. Having `--check` leave a note was cheaper, but a check must work on a read-only volume, and success must mean that the directory holds it all.
