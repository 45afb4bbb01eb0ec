# Stream format 3, data format 4 and wire 4

**Problem.** Most of the bugs that 0.4.0 left open needed a new record or message, and patches within the old wire had stopped paying. History is hashed, so all new kinds had to come in one format.

| What | Where it went | Decision |
|---|---|---|
| Turns, `SetName`, `SetHome` | An annex to the entry; a table that no root covers | [turns.md](turns.md) |
| A home's card | An entry by the authority | The journal of K202 and its kin |
| Losses, standbys, recovery keys of owners | Chain records; a loss slot | `docs/protocol.md` |
| Vouches, warrants | Beside answers. Nothing is hashed. | |
| One signature for a join; predecessors | Nowhere | [signing-together.md](signing-together.md) |
| Members' key certificates; moderators' settings | Not yet. They are a field of `Annex` and `Turns`, and of the settings' third ending. | |

The last row waits for its features. A type that the fold accepts and nothing enforces is a stub, and one that it refuses is dead code. Nothing is released in between, so adding them costs only new vectors.

**How a value grows.** Format 2 extended a row by giving its last option a third form. Its own addition ends in an option too, so format 3 nests the same trick, and no old byte changes. An entry begins with its version, so its annex needs no mark.

**Upgrades go one format at a time.** A stream of format 1 gets two `Upgrade` commits. One commit for both would need a fold for each pair of formats.
An `Accept` now upgrades its circle too. In the move to format 2 it did not have to, since offers began there.

**Old logs.** 18 comparisons of format numbers became `Rule`, a table of what each format lacked. A log of 0.4.0 is applied by its own rules, since it may have acknowledged their outcomes.

**A mistake.** The log's letters have a copy of the wire's number. With only one raised, no server of three replicas could start, and each test waited two minutes to say so.
