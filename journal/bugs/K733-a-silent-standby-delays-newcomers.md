# K733: a silent standby delays every newcomer by a second

**Open. An attempt failed.** Found by the tester of rescues, a model, on real processes: the case `rescue/12`. Joins took 1.03 s in place of 0.03.

**Cause.** Links name the standby, since it is the first to know of a rescue. The authority has no vouch from a silent one, so the newcomer asks it, and waits a second, as for any hint.

| Option | Why not |
|---|---|
| Do not wait for a standby that has not vouched | An old server that is cut off from a standby which has rescued the group gives the same answer, byte for byte. Only the standby's reply tells the two apart, so the newcomer would join the old branch as verified. |
| Wait only if no other witness has vouched | The homes on the old server's side of a cut vouch too. |
| Wait less | It gives up the same protection for whoever is far from the standby. |
| Leave a silent standby out of new links | Those links could not find a rescue, and the old ones would still wait. |

The wait could go once an authority confirms nothing without a lease that a rescue waits out. But a dead standby must not stop a group, and the case has no other witness. So its server must go on confirming
while the standby is silent, lease or no lease, and the first row holds.

**Test.** The expected failure in `known/silent_standbys.rs`.

## An attempt, once rescues waited out the lease

| Built in the Rust client | The silent standby | A standby 200 ms away that has rescued the group |
|---|---|---|
| Where there is a standby, wait for no hint | No delay | The newcomer joins the old branch, if a home on the old server's side of the cut vouches |
| The same, only once a witness has vouched | Still a second, since the case has no witness | The test passed, so its join probably took no vouch |

Both were taken back: a false receipt is worse than the wait. The lease does not help where the old server has no witness, or keeps one.
`a_newcomer_hears_of_a_rescue_from_a_distant_standby_...` in `saved/strays.rs` guards the second column.

## A second reading

By the third tester of stores and rescues, a model. Nothing was built.

**It holds for a newcomer with no home,** who has no memory and nobody to trust. It does not show that every newcomer must wait. A home that has asked the standby within the last few seconds, and waited its second in vain, could say so to its own users. That word would be no older than a vouch may be. It would be unsafe for a user who can reach a standby that their home cannot.

## Closed

Since [two of three](../decisions/two-of-three.md), a rescue serves only once the old server cannot sign, with or without a witness. So the first row no longer holds, and both clients ask the standby without waiting for it.

**What it costs.** If the old server lies, or a person has risked a fork, a newcomer whose link names no other honest server gets that server's receipt first, and hears of the rescue a round trip later. A client with `vouches` off still waits.

## Open again

That cost was a wrong answer, so [the wait is back](K61-a-former-authority-gives-receipts.md#the-standby-is-waited-for-again). What is left is K2181, and `a_silent_standby_delays_no_newcomer` is one of its expected failures.
