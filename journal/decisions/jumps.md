# New positions after an unclean stop

**Designed, and not built.** [K6](../bugs/K6-a-source-learns-that-it-handed-off.md), K1320, K721 and K321 stay open until it is. Every option was weighed by reading.

## The problem

A snapshot of a running server looks like a power cut. With no witness, or within one tick, the server then uses positions again. The first attempt declared a loss at each such start, which cost a record of the chain and raised false alarms.

## The design

After an unclean start, the authority commits a `Jump` before a stream's first commit. Its position, and all later ones, lie 2²⁸ plus a random amount below 2²⁹ further on. A position is then 2⁴⁰ times the loss number, plus an offset, plus the index.

- **Trust stays as it is.** A jump is no loss, and tells no app of one. A member who holds a lost head still stops the group, and the loss that follows tells everyone.
- **One rollback** of under 2²⁸ commits can share no position. Two restores of one snapshot do with a chance of about their commits in 2²⁹. A reopening that hears from nobody jumps too.
- **Readers** get the slot in every mode, since it changes the settings. Those list up to 1,024 jumps. The roots and the header carry the offset, so a receipt gives its position.
- **Unclean** means that a file `running` is there at the start, and that no fellow has run on. `upgrade` writes it. A replica may skip the jump only if a majority stopped cleanly. No command is proposed before that is settled.
- **The log** keeps one row for each group: the start's time and its random amount. A stream is due if its last commit is no later, and its last jump had another amount. A handoff makes all due jumps before it freezes.

| Option | Verdict |
|---|---|
| Jump the loss number | 13 bits, shared with the chain |
| Take 8 bits from the index | A position still gives its index by a mask. But 255 power cuts use them up, two restores collide once in a few, and a stream ends at 2³² commits. |
| Let a position's top bits say how wide its index is | Also keeps the mask. A large stream gets few bits, and must jump whenever it outgrows its width. |
| Take the offset from the clock | Certain only with right clocks, and a restored machine may have none |
| Positions of 64 bits | They would no longer be JSON numbers |
| **A random offset** | Chosen |

## The price

An index no longer follows from a position alone. About 110 places in both languages use the mask, most through `Content::purged`, `cites` and `singles`, and must take the stream's jumps. The hard ones have no state at hand:
a home's cache (`trunk/src/thin/messages.rs`, `home/src/upstreams/screens.rs`), and `machine/src/checked.rs`, which reads ahead of the fold. The simulation reads histories by dense positions, and about 100 tests cut the power and then count on them.
