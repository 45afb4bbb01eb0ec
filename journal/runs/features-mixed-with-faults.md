# The new features, mixed with each other and with faults

A tester, a model that wrote none of them, used the manual's commands on real processes in a private network. The program was a debug build of `0d3cf5e7`, and the control was `ed94e758`.
The stories that are marked \* ran only on a slightly earlier build. Most ran once or twice, on a busy machine. None ran again after the mends.

## Finds

| Id | Steps | Outcome |
|---|---|---|
| K1770 | Under 0.6.0, give a group a standby and a member's home. Upgrade only its server. Cut that from the other two. Rescue with 0.6.0's program, and then send at the old server. | It gives a receipt, which is lost, also if it names a witness. With all three at 0.6.0 it stops. |
| [K1771](../bugs/K1771-a-message-in-a-lost-channel-cannot-be-repeated.md) | Back up. Make a channel, and have a member write there. Restore and reopen. Run `lost --repeat` as the member, the maker, and the member. | The member is refused for good. |
| [K1772](../bugs/K1772-a-move-with-anyway-hides-a-group.md) | Move with `--anyway`, join, and replace the key on another device. | Exit 0, and the old key reads on. |
| K1773 | Run `standby show`. | It prints `\u000a` for a new line. |
| K1774 | Name one server as both witness and standby. Kill the group's server, and rescue. | Exit 8. With no witness named, a member's home serves, and the rescue works. |
| [K1775](../bugs/K1775-a-dismissal-during-a-rescue-stops-the-group.md) | Dismiss a standby during a rescue, while it is cut from the server. | Nobody serves until the cut heals. |

Two smaller things have no id. `backup --follow` does not learn of new replicas, so it falls behind once all that it began with are gone. It warns, but the manual's steps do not say to restart it. And a lost channel that is made again is no longer followed.

## What held

Each position that anyone was shown was compared. In the stories of handoffs, restores, rescues, replicas and upgrades, each receipt was also looked up in the final history, and its stream was audited.

| Promise | Story |
|---|---|
| Saved, Whole | \* Six handoffs, each with a replica killed, under writes to channels and with new ones being made. Two tails, one of them light, had every message once. |
| Private, Erasure | A restore, and a rescue from a paused server, with channels. Floors held. Lost purges and retractions came again unasked. A lost ban held writes up. |
| A lockdown covers every stream | Channels and circles, across handoffs, a rescue and an upgrade. `clear-raid` cleared an archived channel too, and no file had the text 40 s after a restore. |
| A replaced key works nowhere | An open tail of a channel during a lockdown; a restore from before the replacement; a replacement while the server was dead, and then a rescue |
| Saved, with vote-outs | The last two voters restart. The voted-out one returns, or wakes, beside an old disk while the only whole one is down: no receipt, and then nothing lost. `--lost` for one of the last two. |
| Replicas change while the server serves | From three to five and a learner, two killed, and on to three new ones. No write of 180 failed. A backup then restored on those. |
| No receipt beside a rescue | The witness restarts meanwhile. The old server restarts, having kept, changed, dropped or only just named its witness. The witness is the standby. A dismissal races the rescue, three ways. |
| 0.6.0 goes on | Server, standby and home upgraded together, then channels, a replaced key and a rescue. \* The server first, and the others later. \* The others first: a rescue is refused. |

## Two records

The load and checker of the earlier ledgers ran five users and two groups. They make no channels. The checker was taught `Rules.locked`, that `Rehome` is the authority's, and to skip listings of channels.

| Run | Outcome |
|---|---|
| 120 s, 41 faults, handoffs and standbys | All 62 rules held, over 3,099 receipts and 40,831 sightings of a position. |
| 110 s, 26 faults, a lost server and restores | No receipt of 1,292 was lost undeclared, and no position had two commits. Seven other rules were broken, so **this is no pass.** |

The samples that were read fit rules which have changed and which the scripts do not know: `LostRemovals` is an error and holds the outbox, a purge of a lost text is not listed, the founder's name takes no purge alone, and `Rehome` moves a home.
Not every case was read. One group stayed held, since the script knows neither `--risk-fork` nor `--server`.

**One doubt is open.** That group's rescue was refused for 50 s, although two members' homes were up. Its server was lost 4 s after the standby was named, and a replica of the standby had been cut off meanwhile. So no witness may have been stored yet. Without that cut, two tries had a witness within 2 s.
