# K158: a home announces its new addresses only once

**Outcome: closed by [the home's debt](../decisions/cards-in-the-stream.md#debts), and its three expected failures pass.** The rest is as it was written before that.

**Open. Found by** the tester of the homes' third fixes, a model.

**How it shows.** All of a home's addresses change, as in any move of a home of one replica. A group is handed on, and its old server is retired. The home is never told, so a member's `send` exits 3
until they run `guildhall group show GROUP --server KEY@ADDRESSES`. No data is lost. The new server's `status` lists the home's *old* addresses as out of reach.

| Trigger | Cause |
|---|---|
| The handoff happens while the home is stopped for its move | `greet_authorities` opens a trunk to the former authority, which neither gives it the chain nor passes its card on. |
| The authority is down for the 40 s after the home's start | The home greets once, and does not check that it got through. |
| The authority is full then. It later has room again, or is relieved by the handoff. | `propose_card` drops a card for which there is no room, nothing tries again, and a handoff carries only stored cards. |

The tester showed each with real processes, also with about five minutes' wait, and its controls passed. On 0.3.0 it ran the first, and the handoff from a full server. Both fail there too.

**Options.** None was built: they were judged by reading, too late before the release for a test of a fix.

| Option | What stands against it |
|---|---|
| Greet every few minutes | An idle home calls every authority that it has ever known, dead ones too, for good. It leaves the first trigger, and the handoff from a full server. |
| Greet until the card is kept | The right shape for the second and third. But an open trunk does not say that each group has stored the card, so it needs a new answer, which 0.3.0 does not give. |
| After a start, ask each authority for its groups' chains | It mends the first, if the new authority is then greeted. It costs a call for each group at each start, and must be repeated while an authority is down. |
| Store a card in the reserve | Any home could then write into the reserve at each opening of a trunk. It needs an allowance, as removals have. |

A whole fix takes the last three together.

**Tests.** Three expected failures, one for each trigger, and their control are in `crates/server/tests/known/moved_homes.rs`. In the third the authority stays full.
