# Replaying what 0.6.0 logged

Replicas checkpoint at different places. So a command of format 5 that is now applied otherwise changes an acknowledged outcome, or leaves one replica with another digest, which stops it. This run looked for such commands.

## Method

- **Reading** the differences from `ed94e758` in `machine`, the fold, the driver and the log's entries.
- **Traces.** A scratch copy of 0.6.0 had replica 0 write down each command, outcome and digest, and its whole store at each checkpoint. It took one after 12 commands, and then ever less often. A trace ended at 3 MiB. Today's `machine` loaded every checkpoint, and replayed from both the first and the one before up to it. It compared the digests, and also the tenures, states, meters, owed ranges, vaults and directory, byte for byte. Each outcome and digest was compared with 0.6.0's too.
- **Real processes:** `checks/upgrades.py`, from 0.6.0's program to today's.

The traces came from about 1,400 of 0.6.0's server, client and command-line tests, and from some seeds of its simulation under eight focuses. About 170 tests were cut off at a time limit, since nothing was optimised.

| Traces | Commands | Checkpoints loaded | Compared with a replay |
|---|---|---|---|
| 7,436 | 214,195 | 13,400 | 8,849 |

## Found

| Difference | Effect | Seen in traces |
|---|---|---|
| [A deposit's groups, and a relisting's groups and gap](../bugs/K1960-a-vault-was-replayed-otherwise.md) | A replica stops | 11 diverged, and none since the mend |
| A loss with over 2,048 missing ranges in a stream made more commits | Other heads | No |
| An invite was not tied to a limited first, if that key was also an unlimited invite | Other joins admitted | No |
| A moderator's purge of the first name, with its slot unread, was `Guarded` and not `NotAllowed` | Another reason | No |

Reading found all four. The tests of the last three are in `machine/src/legacy/tests.rs`: they failed before the mends, and pass on 0.6.0's source.

The check on real processes had never begun at 0.6.0. It took positions for indexes, and a join's first screen for an unbroken run. With both corrected it passes, with 532 commits, 449 receipts and 1,694 deliveries. Every stream that is written to jumps once after the upgrade, since 0.6.0 leaves no mark of a clean stop.

## Differences that remain

- In 70 traces a deposit gives another digest than 0.6.0's, while replays and checkpoints still agree. A vault loses its old signature on the home (63), or has another encoding of its gap (the other 7, of which one was checked).
- In 8 a replay files a beaten branch that the checkpoint lacks. No digest or command goes by those. The replica without it answers an old link as 0.6.0 did.
- One test plants a panic in 0.6.0, whose command now succeeds. A command that a real bug of 0.6.0 undid would do the same.
- By reading: a copy that 0.6.0 refused for slots which only format 4 allows is now taken. Only a dishonest source sent any.

## Not covered

No trace has `Reopen`, `Certify`, `Unregister`, `RegisterWithToken`, `SweepConfirmed` or `MarkHold` as a command of its own, and some others came fewer than ten times. The traces pass by the log's files, which only the real processes and the fixtures read.

**Wrong guess:** that the simulation and the server's tests would reach vaults. Their 180,000 commands had no deposit.
