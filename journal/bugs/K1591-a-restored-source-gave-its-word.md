# K1591: a restored source's word let a rescue serve beside its successor

**Fixed.** Found by a second reader, a model, by reading. While the standby is down, A hands off to B. A is restored from before that, and A and the standby are cut off from all others. The standby's operator runs a rescue that was signed ahead. A gave its word, so the rescue served, and B went on under the witness's lease.

**Cause.** Any row outside a handoff gave the word, and backups keep the rows. The models have no word of the authority's own.

**Fix.** A held tenure leaves the word to its witness, and no replica gives it before its start is recorded.

With no witness it gives none either. The first fix spared that case, since with two servers every rescue after a restore then needs `--risk-fork`. But that is the truth: nobody can know that the group was not handed on, except its owner.

| Option for two servers | Verdict, by reasoning |
|---|---|
| The source becomes its target's witness | Retiring it while the standby is down would stop the group. |
| No handoff until the standby has stored it | A dead standby would hold the group at its server. |
| **No word** | Built. |

**What remains** is the third limit: old disks under a server with nobody to ask are not held.

**Test.** `a_source_that_is_restored_from_before_its_handoff_gives_no_word_for_a_rescue`, from a backup and from old disks, and `a_restored_source_with_no_witness_gives_no_word_for_a_rescue`, which was an expected failure.
