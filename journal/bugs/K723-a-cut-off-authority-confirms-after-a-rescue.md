# K723: an authority that is cut off confirms writes after the rescue

**Fixed in part.** Found by the tester of limits, a model (the case `limits/08`). A minute after a rescue, `send` at the old server says "saved". The message is not in the group, and `lost` lists it once the link is back.

**Cause.** Nothing waits for the standby or a witness. A lease would end it: confirm nothing once none of them has vouched for a while, and have a rescue wait that out.

**Fix.** [The lease](../decisions/the-start-rule-and-the-lease.md): a group with a standby and a witness stops 10 s after it asked for its last vouch. A rescue files its record at its own server and every witness that answers,
and begins 12 s after the last of those filings (`reopening/lease_end.rs`). Every way to finish one waits so: the owner's call, its repeat, `--anyway`, and the leader after a crash. None trusts another's wait, so nothing is stored.

It begins sooner only if the old server has filed the record as its own branch, since its log then refuses every later write. It does not wait if the chain had no standby, and so no lease, or if the server reopens its own group.

| Also wrong in the first lease | Now |
|---|---|
| It ran from the answer, which may be 10 s late, or longer at a paused replica | From the question. A fellow is told its agreed time. |
| It went by timers, which stand still in a suspended machine | By timers or the clock, whichever says more |
| A live old server could confirm just after the rescue, which began at the first witness's answer. My test for skipping the wait showed that. | It is asked until it stands down |

I halved the lease from 20 s, since a replica that finds it over asks for itself, and the wait then fits into a member's 20 s. Gating the new tenure's answers would have let its log commit meanwhile, so the loss itself waits.

**Cost.** 12 s for each rescue from a dead or cut-off server, also in the demo. Three tests of `saved/standbys.rs` that bound a rescue's time have those 12 s more.

**Tests.** Four in `one_history/leases.rs` failed without this, among them the former expected failure.

**Open: a cut-off server with no witness but its standby, or with one that the rescuer cannot reach, goes on.** Take two runs. In one the standby is dead, and so is each witness that this server does not hear. In the other they are cut off from it, and have rescued the group.
It receives the same bytes in both. In the first it must serve, since a dead standby may stop no group that hears from its witnesses, or has none. So it serves in the second.
The rescuer sees the same as if those servers were dead, and then the owner must be able to go on. Only giving up one of these two closes it. The expected failure is in `crates/server/tests/known/two_histories.rs`.

## What the wait costs elsewhere

The case `rescue/21` allows a rescue under 12 s, and now fails: its one rescue succeeds after 14. `standby.toml` keeps every gate, but misses its budget for the rescue, which was left as it is. `guildhall demo` rescues a group too, and so takes 12 s more.

## An attempt to refute the remainder

By a model that did not write it, and by reading. **The argument stands,** given that a dead standby may stop no group that still hears one witness. That is a choice: a majority of witnesses on both sides would close it, and stop more groups.
**Its list is too short.** The old server also has no lease that ends while a witness or the standby [speaks another wire version](K1025-the-first-to-upgrade-waits.md), after `confirm-silence`, or in the decision's case F. The two runs do not cover the first of these, since the bytes differ.

## Closed

By [two of three](../decisions/two-of-three.md). No home renews a lease, and a rescue that nobody has promised to fence is refused. That also ends a later find, in which a home that had been down during the rescue renewed the old server's lease, and 273 confirmed messages were lost.
`one_history/two_of_three.rs` has both stories.
