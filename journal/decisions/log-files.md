# The log's files, trimming and refills

## Telling damage from a torn write

Format 1 took a file that ended early or in zeros for a torn write, and anything else for damage, on
which it dropped all entries as "just an old disk". Both halves were wrong guesses. A disk may persist a
write's end before its middle, and one power cut strikes all three replicas. With zeros and then 1,000
other bytes after each log, the released build came back "serving; groups 0" on real processes.

| Option | Why not, or why |
|---|---|
| Cut at the first bad frame | A flipped bit early in a segment would silently drop acknowledged entries. |
| Damage if a valid frame follows | A hole is followed by valid frames too. |
| Save the synced size in the index at each write | Two more syncs for each. |
| A mark at the start of each write | Never covers the last write, which on an idle log stays last. |
| **An unsynced mark just after each sync** | One more 16-byte write and no sync. Its cost was not measured. |

A mark holds the segment's random salt and its own offset, so no message and no stale page can pose as
one. Each frame's checksum continues from the one before. Binding it to the offset alone would accept a
stale frame from a write that an earlier start had cut off; a new segment at each start would stop that, but a
crash loop would make thousands.

What stays undecidable: a flipped bit in the last write when the same power cut also took its mark, and
the unpinned end of a format-1 segment. Both are cut as torn, which the start rule treats as an old disk.

## Damage

A damaged replica gives no answer at its peers' gates, and changes nothing, until both say that their
data is whole and their own. So two damaged replicas keep each other shut with no further rule. Files are
then renamed, and erased when the refill is done. A checkpoint that is ahead of an intact log used to
count as damage. It is what a crash during a refill leaves, and no longer does.

## A full disk

Reporting a failed write would end openraft, and starting it again needs both peers. Instead the
writer cuts the file back to its synced size and writes again until it works. Meanwhile the replica
sends and accepts no entries or votes, so a leader is replaced as if it had died. Five seconds in one
write count as a failure too.

## Trimming

Purged text must leave the disk, so entries go five seconds after their checkpoint, whoever still
needs them. A segment ends at each checkpoint, and what follows the checkpoint in it is copied to a
new file. openraft puts a trim off for as long as any follower is reading, so it is only told, and
the files are trimmed regardless.

Two bugs were found by tests:

- A replica that waited at the gate did not trim, because trimming went through openraft.
- With syncs of 100 to 900 ms and frequent checkpoints, a follower fell behind the trim and had to
  refill, in 4 runs of 24. Each checkpoint queued three disk jobs, and a request held at most 300
  entries. With the jobs merged and requests bounded by size alone, it was 0 of 48.

## Refills

openraft pushes a snapshot and waits for the reply, which suits neither a copy of minutes nor a
manifest that is costly to build for a follower that is down. Here its snapshot is only a position,
the last trimmed entry. The leader keeps asking whether the follower has it. A follower that does not
pulls a current manifest, fetches, installs and saves a checkpoint, on its own time.

A round longer than the five seconds would never catch up under steady trimming. Keeping entries
longer would break the promise about purged text, so the leader puts off its next checkpoint instead:
for twice as long as the last round took, between 10 seconds and 5 minutes, for at most 512 MiB of
log, and only while the follower is heard. A fetch that always takes 40 or 180 seconds converges in
two rounds. The price is that a purge can take that much longer to reach the leader's disk.
