# K11: a source made its successor sign a receipt for a ban that was never applied

**Found by** the tester of bad and greedy callers, a model, with the script `stress/04`.

**How it showed.** A mock source kept back the owner's ban, and put a withheld slot with the ban's entry hash in its copy. The owner
sent the ban again to the honest successor, and got a receipt. The banned user went on reading.

**Cause.** A withheld slot's two hashes are only its sender's word. The retry index filed it under half of its entry hash, as if that
entry had been seen whole. Both clients checked a receipt's stream and entry hash, and not its class or author.

**Fix.** A withheld slot is filed under a digest of both its hashes, and is looked up only for a message. So it answers only what could
truly have been committed and purged: its author's own message. Both clients check all four fields of a receipt.

**Old logs replay as they did**, so there is no gate on the format. The two indexes differ only for an entry that a planted slot
matched, and the proposer answered such an entry from the index without logging it.

**Cost.** One more hash for a message, and only while its stream has a recent slot that was imported or restored as withheld, or an entry whose
deadline is a multiple of 300 s.

**Tests**, each seen to fail without the fix: the two on withheld slots in `crates/server/tests/server/false_sources.rs`, and the
vectors "receipt: of another class" and "receipt: by another author", which failed in TypeScript until it had the check.

**The script** passed with this fix. It can no longer be set up, since a target now declines an offer without the owner's mandate. A copy whose mock owner first sends one, and which is otherwise the same,
fails on 0.3.0. It passes now, also with `HALF=1` and as its control: the ban is committed, and the banned user is out.
