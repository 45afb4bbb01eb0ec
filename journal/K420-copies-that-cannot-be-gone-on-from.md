# K420: some copies cannot be gone on from

**Open.** The author of [the standby](standby.md), a model, listed these from its code. None has been reproduced, so there is no expected failure yet.

- A handoff's source is lost with no backup. The target's promised copy cannot be reopened if it lacks a purge that it is owed, or holds part of its seals and no release is known. That is what remains of the loss in [K68](K68-nobody-serves-a-released-group.md).
- A source that lies can spoil its standby's copy with half of a handoff's seals, or call a circle erased.
- A rescue during a long catch-up can keep a commit without its cause in another stream.
