# K937: a rescue can end slow mode's wait

**Open.** Found by reading, by the model that fixed [K920](K920-a-handoff-ends-slow-modes-wait.md).

A standby does not count a post that was retracted before it arrived, so after a rescue its author may post once too soon.

Nothing was built. The feed could send `Waits` as a handoff does, for streams with a new purge.

The expected failure is in `known/lagging_standbys.rs`.
