# K1591: a restored source's word let a rescue serve beside its successor

**Fixed.** Found by a second reader, a model, by reading. While the standby is down, A hands off to B. A is restored from before that, and A and the standby are cut off from all others. The standby's operator runs a rescue that was signed ahead. A gave its word, so the rescue served, and B went on under the witness's lease.

**Cause.** Any row outside a handoff gave the word, and backups keep the rows. The models have no word of the authority's own.

**Fix.** Only a tenure that governs gives it, and only once the replica's start is recorded. A rescue from a held server now needs the witness, or the owner's risk.

**What remains.** Disks that go back unnoticed still give it: at a server that names no witness, or after `server confirm silence`.

**Test.** `a_source_that_is_restored_from_before_its_handoff_gives_no_word_for_a_rescue`, from a backup and from old disks.
