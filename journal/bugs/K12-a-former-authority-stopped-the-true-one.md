# K12: a former authority stopped the true one for good

**Found by** the tester of bad and greedy callers, a model, with the scripts `stress/02` and `stress/03`. That `Halt` could overwrite
`Released` was found by a model that read the code.

**How it showed.** After an honest handoff the target logged that it had lost commits, and answered `Stopped` from then on.

| Way in | Cause | Fix |
|---|---|---|
| The source submits its own seal of a circle that was closed long ago, and shows the receipt once the circle is erased | A recent receipt was taken to mean that its circle must still be there. A seal or an `Expire` can follow the closing. | A receipt counts for a missing circle only if this tenure made the commit. An authority's own entry gets no receipt, which also covers an `Expire` of this tenure that the target of a failed handoff has seen. |
| The source shows a head that a rival tenure of the same number signed, while the seals land | `witness` checked the signature by a chain that it had read before a wait, and then found the tenure by its number | It is checked by the key of the tenure that is held, as a home's `seen` already was |
| A `Halt` is proposed, and the release lands before it | It replaced any phase, so the seals were never sent | From format 3 it applies only to a tenure that governs |

**Not done.** To erase a circle 300 s after its last commit, as the tester advised. Each `Expire` would put that off, and old logs would replay differently.

**Checked by reading.** No member's entry can follow a `Close`: it exists only in format 2, where every invite and offer dies with its maker's place.

**Tests**, each seen to fail without the fix: the first three in `crates/server/tests/server/false_sources.rs`, and
`a_halt_that_comes_behind_a_release_leaves_the_seals_to_be_sent` in `machine`. Both scripts passed, and so did their controls. It costs nothing.

**`stress/02` can no longer be set up**, since a target now declines an offer without the owner's mandate. A copy whose mock owner first sends one, and which is otherwise the same, ends in `Stopped` on 0.3.0.
It passes now, and so does its control: the seal gets no receipt, and the owner's messages get theirs, also after a restart.
