# K102: with no way but a home, a leave waits for a join that a full server refused

**Partly fixed.** Found by the second tester of the clients, a model.

**How it shows.** The authority is full, and the client reaches it only through a home elsewhere, as a browser may. A member follows a link again, which fails. Their `Leave` then throws `Unreachable`
until that join's deadline has passed, after 150 s at most. A `Leave` that was sent together with a message failed too.

**Cause.** A leave first settles any join that has no verdict, or that join could land later and undo it ([K80](K80-an-abandoned-join-undid-a-leave.md)). The authority's own `Full` settles it. A home's does not.

**Fixed.** A home is now given one write at a time ([K66](K66-a-home-delays-and-reorders.md)), so a message takes no leave with it.

**Why the wait stays.** In one world the home is honest, and passes on the authority's `Full`. In the other it keeps the join, says `Full` itself, and sends the join once the leave has landed.
`Full` is unsigned, so the client gets the same bytes in both. To leave at once in the first is to be put back into the group in the second. The tester suggested that, and it was not built.
A signed `Full` would not be final either, since room comes back.

**Expected failure.** "a member with no way but a home can leave a full server just after a join has failed", in `clients/typescript/test/leaving.test.ts`.
