# K331: A later change of policy passes as the warrant of a floor

**Closed.** A `Set` that ends full history now signs the size of the stream as its author has just read it, and the fold takes it at no lower index. It warrants only the floors of those who joined above that,
and no more than 300 s before its deadline. `a_later_change_of_policy_is_no_warrant_for_a_floor` and three vectors hold both clients to it. A join costs nothing more, and such a `Set` one read.

A tester, a model, found it while trying to refute the limits of [K63](K63-readers-take-false-histories.md). It takes an authority that lies.

## How it shows

A member joins while the history is `full`. Later a moderator sets `since_join`, which leaves that member's floor alone. The authority raises it to their join all the same, and sends the later `Set` as
its warrant. The client takes the floor, until one of its pages reaches that `Set`. Nothing false is delivered, but older history is kept from them.

That is the very story of K63's last expected failure. The test that replaced it passes because its liar sends no warrant, although the owner's signature is in its history.
The stated limit speaks only of a right that was taken back.

## Cause

A [warrant](../decisions/warrants.md) is bare entries, and no entry signs its position. For a purge or an expiry the order does not matter, since a later right could hide the same. For a floor it does.

## Options

| Option | Verdict |
|---|---|
| A proof of the `Set`'s position | No. The authority can put the entry wherever it likes, in a history that it shows this reader alone. |
| Have a `Join` sign the policy that its link states | No. A change of policy would end every link, or cost each join a round trip. |
| Hold the `Set`'s deadline to the row's `joined_at` | Not alone: it leaves minutes of slack. The row's time is tied to the member's own signature, since a reader whom a floor stops reads the commit at `joined`. |
| Have the `Set` sign its earliest position | Not alone: the authority could show a new device a past in which its join comes after the `Set`, or show the moderator an old head. |
| **The last two together** | Taken. Within one history the position is exact. To move a join past the `Set` takes a second history, which a head held from the join proves, and works only for entries signed within 300 s of each other. An authority can already put a join after a `Set` of two minutes later, by delaying it. |

The position is in the salt, as a charter's first policy is. A field of the annex would have added a byte to every entry for the sake of one that is rare. The salt keeps 8 random bytes, and such an entry is never purged, so it has nothing to hide.

The expected failure's liar sent a stand-in for the later `Set`, signed afresh with the owner's key and a salt of zeros. It now sends the real entry from its history. The stand-in plays a `since_join` from before the join, which stays a stated limit.

The argument about a reader who skips, and its second reading, are in [K63](K63-readers-take-false-histories.md#a-second-reading-of-that).
