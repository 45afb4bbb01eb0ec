# Erasing former copies without comparing circles

## The problem

A server that has handed a group on can hold a copy again, after a restore or a rollback. It must erase that, since purges no longer reach it, unless it has commits that nobody else has.
Four designs compared each circle with the present authority ([K87](../bugs/K87-a-stopped-tenure-was-kept-for-good.md)). An erased circle and one that was never handed on look alike there, so two of them destroyed an only copy, and the last kept purged text.
The question also let a former authority watch a circle go ([K168](../bugs/K168-handoffs-show-hidden-circles.md)). And a source that was cut off while its target handed on and retired never heard of it ([K49](../bugs/K49-purged-text-stays-in-copies.md)).

## Runs

The question is really about the server's own past: is this copy an earlier state of the log that released the group? Disks go back only while their processes are dead. So each process puts a random name at the start of its commands' salts,
and a group notes where each name first committed, by a count of all its commits. The list of those runs goes with the group. A copy is spare if the list has its last run, at least as far.

| Option, weighed on paper | Why not |
|---|---|
| The log's history and its count of cold starts, in the seal's 16 bytes of salt | One run only. Any full stop between the backup and the handoff would leave the copy to the operator. |
| The whole list, enciphered, in an entry before the seal | One more commit in every handoff, and a cipher, for something that members have no use for |
| A command that begins a run at each start | Every write would have to wait for it. The salt is in the command already. |
| A hash chain over the group's commands | To prove a prefix, the authority would keep a hash for each command, for good |
| Never erase, and leave it to the operator | Safe, but most restores would keep purged text until someone acts |

The group-wide head is still compared, since that shows nothing and is exact. It alone decides for a copy whose tenure wrote in no circle, which covers much of the data that has no runs.

**A trap.** The first sketch ended each run where the next begins. A server that is restored from too old a backup and hands on with no write between has no next run, so its seals were counted in the last, and covered a lost commit.
A source now ends its last run itself, in the list that it sends.

## What it cannot tell

- Memory that is rolled back with the disks keeps its processes. Their commits are caught only by being dated after the seal, or in the group-wide stream.
- An entry that was in the logs but uncommitted at the backup can be committed by the copy and dropped by the original, in the same run. It would have had no receipt before the restore.
- Copies with no runs, or with runs that have been forgotten, are kept. `status` fails until the operator drops them.

## News for the source

The target owes the source the chain until that says it has erased, and passes the debt on with the group. K49's file had rejected this, since a retired server would be called for good.
That now takes a source which is switched off between its erasure and the next call, without `server retire`, whose question settles the debt. It costs one call in 5 minutes for all its groups.

It also had an effect that was not planned: a source that is rolled back before it has acknowledged hears of its handoff within seconds. Three tests that needed it ignorant had to cut it off, or wait.
