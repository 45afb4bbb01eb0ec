# An offline upgrade

**Problem.** Releases before 0.4.0 named no history. The start gate read their files directly, and guessed which belong together from terms, losses and times of birth.
Each guess had a bug on either side: a stranger was let in (K1), or an honest server stayed shut (K179, K205, K207). The readers and guesses were spread over the log, the store and the replica.

**Decision.** `guildhall upgrade` compares content, once, and rewrites the files. A start refuses older files, and has no other case for them.

## How three hosts run it

| Option | Verdict |
|---|---|
| Gather the three directories on one host | Weighed on paper. It copies all history twice. |
| Each host writes a summary, and the operator carries them around | Weighed on paper. Descent can be checked only where the best log's blocks are, so it takes two rounds of copying files. |
| **The three processes meet at the replicas' addresses** | Built. It is `serve` with another verb, and the ports and the key are there already. |

## What comes out

| Option | Verdict |
|---|---|
| Only the winner is rewritten, and the other two refill | The first design. It sends all history twice, and one original beside two empty disks is a loss to the gate, which would need a special case. Rotten blocks must be fetched from the losers. |
| **Each disk keeps what it shares with the winner** | Built. Raft then sees only replicas that are behind, packs are linked and not copied, and the running server mends rot as ever. |

A disk whose rewrite meets rot counts as damaged, and is refilled: two originals have every commit. Rot that stops two disks' rewrites stops the upgrade. The earlier release can still mend that, as nothing has changed.

The new name is a hash of the winner's position and state, so a run that only one host finished can be repeated. It is provisional, and the first start leaves it for a random one, which keeps out a trial of the same upgrade.

## What is compared

Entries are compared by position and hash where two logs still have them. That is not enough: a stranger that has trimmed past the real logs' ends shares no entry with them. So each disk also
lists what no later command undoes (commits, groups in the directory, accounts), each with the entry that made it, and the winner looks those up.

My first rule was that the winner must have all of them. That shuts out an honest former leader with an entry that was never committed. So a lack counts only if it is in a checkpoint, or on both other disks,
or if neither of those knows the winner's leader. The last is the gate's old sign, now used only where a command would be overwritten, and so K205 passes.

## What it cannot see

- **Three backups of one moment** equal three disks that were moved (K207), bit for bit. The gate asked `confirm-copies` of both. Running `upgrade` without `--backup` is now that word, and it prints the time of the last write. This is weaker than before: the word is no longer asked for separately.
- A trial that only extends every real log, with no restore in it, equals K205. Nothing real is lost.
- Raft may leave an uncommitted entry on two disks, and another on the third in a later term. The upgrade stops there, and emptying the replica that it names is safe.

## Tests

Tables in `replica/src/legacy/choice/tests.rs`, seeded disks in `replica/src/legacy/tests.rs`, and real processes on the fixtures in `guildhall/tests/cli/upgrades.rs`. The strangers there are fixtures with
edited logs, or a trial under today's program. The seeded disks found one mistake of mine: a separate sealed directory came out with no stamp, and the next start refused it as an earlier release's.

With the programs of 0.3.0 on real processes, and a separate sealed directory, one run each:

| Before the upgrade | It | Receipts missing afterwards |
|---|---|---|
| Killed under writes, one replica earlier (twice) | Went on | 0 of 118, 0 of 130 |
| One disk from a trial of three backups, with later terms, trimmed past the real logs | Stopped, and named it. Went on once that was emptied. | 0 of 85 |
| One replica down for long, and one put back | Went on | 0 of 153 |
| Three old data directories beside the latest sealed ones | Stopped. Went on with the latest. | 0 of 220 |
| 0.4.0 had run on the files for a moment, or for 25 s | `serve` refused, and the upgrade went on | 0 of 85, both times |
