# K102: with no way but a home, a leave waits for a join that a full server refused

**Fixed.** Found by the second tester of the clients, a model.

**How it shows.** The authority is full, and the client reaches it only through a home elsewhere, as a browser may. A member follows a link again, which fails. Their `Leave` then throws `Unreachable`
until that join's deadline has passed, after 150 s at most. A `Leave` that was sent together with a message failed too.

**Cause.** A leave first settles any join that has no verdict, or that join could land later and undo it ([K80](K80-an-abandoned-join-undid-a-leave.md)). The authority's own `Full` settles it. A home's does not.

**Fix.** A home is now given one write at a time ([K66](K66-a-home-delays-and-reorders.md)), so a message takes no leave with it.

**The wait** could not go by the client's means alone: `Full` is unsigned, so a home could keep the join, say `Full` itself, and send the join after the leave. The authority now refuses
such a join by itself ([K80](K80-an-abandoned-join-undid-a-leave.md#another-devices-leave)). So both libraries go on with the leave when a home says `Full`.

**Test.** "a member with no way but a home can leave a full server just after a join has failed" was the expected failure. The same change in Rust has no test of its own.

**Cost.** At an authority of 0.3.0, a home that lies in that way can undo the leave, as it can for a client of 0.3.0.
