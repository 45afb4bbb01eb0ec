# K221: a handoff's source took any answer but `No` for a yes

**Fixed.** The simulation found it, in one seed of 10,000 (6000271). It needs a target that departs from the protocol. It was not tried on real processes.

The target stayed at "promised, waiting for the rest" for good, and nobody served the group.

## Cause

This is from a replay that logged the target's true and false answers, with the same trace hash.

| Time, s | What happened |
|---|---|
| 20.04 | The target promises, with 165 commits in the group-wide stream. |
| 20.18 | 30 large messages leave in two requests, each in fragments. |
| 20.20 | The target, which is the seed's liar, sends `Received` twice for a fragment of each. It stores neither request. |
| 20.34 | The source has taken each second `Received` for the whole request's answer, and counts both as stored. It releases the group. |
| 20.40 | `Ready` is rejected: "the streams do not end where the source says". |
| From 20.47 | The target truly says that it has 165. A released source sends at most one request before the seals, and more is missing, so it sends none. |

**Honest servers cannot get there,** by a reading of today's target and of 0.3.0's answers to a copy. A target says `Received` once for a fragment, and never as a request's answer.
No recent change caused it: 0.3.0's source has the same lines. It is still the source's mistake, since the target never said that it had taken those requests.

The first guess was a replayed frame at 20.30 s. That one answered an empty request.

## Fix

| Option | Outcome |
|---|---|
| Only `Yes`, `Promised` and `Ready` confirm a request. Any other frame but `No` fails the try, and the source asks what the target holds. | Kept. The seed passes, and so do 6000000 to 6002999. |
| The simulation's liars do not repeat `Received` | Not tried. It would take away a lie that a source can see through. |
| A released source sends whatever its target says that it lacks | Not tried. A target could then read the group again without end, which `a_target_that_was_ready_is_sent_nothing_but_the_seals` forbids. |

It costs honest servers nothing, and changes no message or format. The simulation is unchanged.

A target that falsely gives one of those three answers can still leave a group unserved, as one that breaks its promise can.
The simulation's liars could do so by chance, by replaying such a frame. No seed has shown that.

## Test

`a_target_that_only_says_that_requests_have_come_is_not_released_to` in `crates/server/tests/server/false_peers.rs`. Without the fix the source released the group.
