# The log's files, trimming and refills

## Telling damage from a torn write

A crash tears the last write, which must be cut silently. A flipped bit in the last record looks
much the same, but that record was acknowledged. So each frame has a checksum for its length and
ends in a byte that is not zero. A torn write leaves a file that ends early or in zeros, and nothing
else counts as torn. An index file names the segments and their synced sizes, which catches missing
and shortened files. The test flips every bit, and cuts at every byte, of a small log's three files.

Two limits remain. A cut within what was written since the index was last saved passes for a torn
write. Three replicas have the start rule for that; a lone log saves the index after a second of
quiet and at shutdown. And a file system that persists a write's end before its middle makes a crash
look like damage, which costs a refill, or stops a lone log.

Keeping a damaged log's valid prefix was considered. Dropping all entries and keeping the machine's
checkpoint is as safe, since either is just an old disk, and needs no repair code.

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
