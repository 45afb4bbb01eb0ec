# K923: An owner who knows of the release waits before she carries

Found by CI on a busy machine. In the TypeScript test "an owner who has learnt of the release carries before a member's write runs out of time", the write twice ended with `OutcomeUnknown` at its limit of 20 s.

## Cause

It is older than this round. Fixed waits took up to 17 of the 20 s: the owner slept 5 s after learning of the release, the source pings the target for 5 s before each of one or two parcels, and the last delivery takes 2 s.

| The write and a read after it | Seconds |
|---|---|
| 0.5.0, five runs | 12.1, 12.1, 12.1, 17.1, 17.2 |
| Before the fix, five runs of a debug build | 12.1, 12.1, 12.1, 12.1, 17.1 |
| The same, six at once on two cores | 17.5 to 17.8, all with two parcels |
| After the fix, six at once on two cores | 5.9, 12.2, 12.2, 12.3, 12.4, 14.5 |

No measured run reached the limit, so what took the last 3 s in CI was not seen. In the run of 14.5 s, carrying began only when a call of the owner's through her home had ended.

## Fix

Both clients try to carry as soon as they know of the release. The source's ping already gives the servers their time, and still keeps parcels off a slow link.
Not tried: to skip the second ping, which [guards slow links](K68-nobody-serves-a-released-group.md).

## Cost

One more call to the target in a handoff. If the target has yet to begin, 48 KiB go to the owner and on to the source.

## Test

`an_owner_who_has_learnt_of_the_release_carries_at_once`, in simulated time. The group is served 10.4 s after the release, and was after 16.0 s.
A first version allowed 10 s from the release, and overlooked the 2.1 s of the call by which the owner learns of it. It now counts from that call's end.
