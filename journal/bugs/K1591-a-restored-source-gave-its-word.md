# K1591: a restored source's word let a rescue serve beside its successor

**Fixed for a group with a witness.** Found by a second reader, a model, by reading. While the standby is down, A hands off to B. A is restored from before that, and A and the standby are cut off from all others. The standby's operator runs a rescue that was signed ahead. A gave its word, so the rescue served, and B went on under the witness's lease.

**Cause.** Any row outside a handoff gave the word, and backups keep the rows. The models have no word of the authority's own.

**Fix.** A held tenure leaves the word to its witness, and no replica gives it before its start is recorded.

**What remains.** With no witness, a held tenure still gives it. The first fix refused there too, and broke `a_standby_shows_a_rollback_that_is_shorter_than_a_tick`: with two servers, every rescue after a rollback would need `--risk-fork`. The expected failure is `a_restored_source_with_no_witness_gives_no_word_for_a_rescue`.
Disks that go back unnoticed give it too: at a server that names no witness, or after `server confirm silence`.

**Test.** `a_source_that_is_restored_from_before_its_handoff_gives_no_word_for_a_rescue`, from a backup and from old disks.
