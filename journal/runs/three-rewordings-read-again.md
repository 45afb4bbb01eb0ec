# Three rewordings, read again

Where [two pages differed](what-became-of-the-admitted-faults.md#where-two-pages-differed), three promises were reworded as if nothing else were possible. A second reader, a model, tried to refute that by reading. In each the product is as in 0.5.0, and the promise says less. Nothing was built.

**Z8: counts and seals from below a floor. It holds for counts, and is refuted for seals.** A reader's own position is a count of what lies below it, and a proof needs the tree's size.
But no proof of a readable commit needs an old seal's entry. The Rust client asks for one only in `read/blame.rs`, to say which server forked, when it holds a head of that tenure. The server gives it to any member.
It shows where a circle stood at a handoff, and so that it existed then. The fix: give it only to one who shows that tenure's signed head of the stream, or had an earlier stay. The price is a field in the request, and less blame where no statement was kept.

**Z13: a return brings a dormant circle back. The choice stands, but it is no necessity.** Three things cannot all hold: a moderator may kick anyone, a moderator destroys no circle that they cannot see, and a return gives nothing back.
A circle that nobody may ever read is as good as destroyed. An unguarded group gives up the second, and a guarded one the third. It shows the user only what they could read before, in a circle with no other member.
The table in `moderation.md` still said that a kick takes them out of every circle. It is mended.

**Z14: "nothing is half done" past capacity. Refuted.** A lost answer leaves an outcome unknown, but this is the server's own choice: `snapshot.rs` commits the joins, and then refuses the snapshot for want of room. The user is a member, and is told `Unavailable`.
The fix: take the room before the commit, by the size of the streams that the invites name, or answer with the joins' verdicts alone, so that the client says "joined". A home would have to do the same.
The price of the first is room that is held across a sync. No data is lost, the answer is not false, and a retry ends it. It is open all the same.
