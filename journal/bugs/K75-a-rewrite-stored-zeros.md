# K75: a read error during a rewrite stored zeros, and removed the good pack

**Found by** the tester of disks and start-up, a model, with the script `volumes/2`. Reads of one replica's packs failed for some
seconds during an erasure. After the same on all three in turn, a group with no purge had no message left, and `status` was clean.

**Cause.** The store had one word for "the bytes are wrong" and "the disk did not give the bytes". A rewrite copied both as zeros with a spoilt
checksum, and told nobody. A pack that could not be found, as on a volume that is away, went the same way.

**Fix.**
- A value that could not be read is not copied. It stays live in its old pack, so that pack stays. The rest moves on, and the erasure ends in an error and stays due.
- Every rewrite reports the damaged values that it met, so they are counted in `status` and fetched from a peer at once. That frees the old pack after a bad sector.
- A new pack is read back before the old ones go.
- A table that cannot be read no longer ends the daily check at that pack.

**Options.**

| Option | Why not |
|---|---|
| Fail the whole rewrite | One bad sector would keep purged text in every later pack too. |
| Also leave a value with a wrong checksum in place | Its bytes were read and are of no use. If no peer has it either, the purged text beside it would stay for good. |

**Cost.** A rewrite holds one pack's live values in memory, 16 MiB at most, and reads its copy once from the page cache. While no replica can
read a value, purged text in the same pack stays on disk. Pages still withhold it.

**Tests.** `server/read_errors.rs` has the error that passes on all three, and the sector that stays bad on one. Both failed before the fix.
`store/damage.rs` fails each byte of each pack in turn, takes the packs away, and fails the reading back.

**The script** failed at `2f16cb8`, and passed with and without its control. It polls for the checkpoint before it begins the error, and cannot run when the rewrite wins that race.
In a copy the preloaded library looks for the checkpoint itself, before each read. That copy leaves 0 of 140 messages on 0.3.0. It now leaves all 140, in two runs of two, after 25 s of errors on each replica. Its control passes.
