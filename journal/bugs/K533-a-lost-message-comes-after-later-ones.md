# K533: a lost message is sent again after later ones

**Closed.** An outbox's entry now names the group's *epoch*, which ends with each declared loss, and no other epoch takes it. The tests are
`a_lost_message_is_sent_again_ahead_of_those_that_wait` and `nobody_else_can_land_a_lost_message_ahead_of_an_earlier_one`, and one for each client on real servers.

An outbox learns of a declared loss from the chain. If the first request to meet the new tenure was a write, that write landed, and only the next round put the lost items back. Each landed once.

| Option | Verdict |
|---|---|
| A check in the client | Not enough: a home passes the write on to the new tenure by itself. |
| The predecessor of ordered writes | There is none. Their order comes from repeating and sealing, and no entry names another. |
| The `Submit` names the last loss | Enough for honest homes. But nothing signs a `Submit`, and whoever has read two lost messages could still land the second first. |
| The entry names the loss number | Rival branches can share a number, and then two signings of one item could land in one history. |
| **The entry names the record of the last loss** | Chosen, as its first four bytes. An outbox takes no content that takes a turn, so they go where the turn would, and no encoding changes. |

The authority answers a retry as before, and refuses a new entry of another epoch with `StaleChain`, before the log. A tenure has one epoch, so the fold need not check it.
The outbox then signs the item for the new epoch and **with the same deadline**. Signatures are deterministic, so if a rival branch brings the old epoch back, the old bytes come back too, and no epoch ever has two signings that can land.
A later deadline, as every other new signing gets, would have allowed a double there.

Two more rules were needed. A batch has one epoch as it has one deadline, or its second entry could land while its first is refused. And nothing leaves while a sent item may be lost, since the chain can change in the middle of a round.

It costs four bytes in each entry of an outbox, and after a loss one more round for each batch that has not expired. Plain writes name no epoch, and are unchanged.
