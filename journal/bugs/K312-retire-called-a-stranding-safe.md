# K312: `server retire` promised a way to members who had none

**Fixed:** `retire` refuses. The stranding is the limit that `docs/promises.md` already states. A tester, a model, showed it on real processes.

**How it showed.** A member with no home joins by a link that names only the first server, and is away for a handoff. `server retire` said "safe to switch off. Members with no home find their groups through the other
servers of a link". Once it was off, that member's `send` exited 3. In a group with no homes, every link is like that.

**Cause.** Nobody can call such a member, and the authority keeps no record of who has been back, which would show the use of hidden circles.

| Option | What stands against it |
|---|---|
| Fail while the roster has a member with no home | It would fail for good |
| Print how many there are | A former authority could watch the roster grow |
| **Say who is not covered, and what to give them** | The operator must judge how long to redirect |

A home has a blind spot too. It called itself safe while it was cut off from an authority at which its user had just joined direct, and listed that member 20 s after the cut healed.
That user loses no group, since the authority's own `server retire` then lists the home. The manual names both.

**Test.** `a_member_with_no_home_is_not_promised_a_way_past_a_retirement`, in the command line's `moves.rs`.


## It now refuses

With the old server off, that member knows no address that answers, so no design reaches them. But `retire` need not call that safe. The authority now says whether any member with no home, other than the owner, had joined by the end of the caller's last tenure. That is one bit about members whom the caller knew.
`retire` then fails until they have a home or are gone, or the operator adds `--anyway`. The first option above is thus taken: it also fails after they have all been back, which nobody records.

The test above now expects the refusal, and the former expected failure is in `saved/strays.rs`.
