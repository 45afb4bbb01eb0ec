# Final refusals

**Problem.** Three ways in which a "no" was not one, each reproduced as a test first. A join from a clock
200 s fast was refused, signed anew, and could land a minute later, after the user had left. A refused entry
landed at the next authority. And a circle's creation, which is signed for no stream, was refused for
good once a home had sent it to a wrong one.

| Option | Why, or why not |
|---|---|
| The new entry names the one that it voids | Changes entries, covers only joins that are signed anew, and needs an index of all history for a deadline a year off. |
| Ask the time before each join | A second round trip for everyone. |
| One least deadline for each author, in place of a table | Refuses their other entries that are under way. |
| **Keep every refusal until its deadline, and hand the table on** | One rule, and no change to history. Chosen. |

The table is bounded by account: 1,024 for a member, and 65,536 for the strangers with one invite. It counts what
they signed, whichever stream that names, so it shows no hidden circle. Past the limit the answer is `Unsettled`,
and clients say that the outcome is unknown. A misaddressed creation can never land, so it needs no row, and a home
cannot use up a member's account with it. A handoff sends the table while the group is served, and only the new
rows in the pause.

A client now replaces a join only after that join's own verdict. A right clock still takes one request. A fast one
takes three, or four with circles, where it took two.

**Strangers.** A request from a fresh key must not cost a write to disk, so its refusal cannot be kept. I looked for a
rule with no state, such as refusing deadlines soon after the author's join. Any such rule also refuses honest
entries signed in the second of the join. So the answer is `NotMember`, which is about the author. Only their own
join, before the entry's deadline, lets a copy land.

**Siblings.** With two ways open at once, a late answer could make the Rust client sign a third join while the second
was live. A handoff's order was also sent by the client's own clock. Both are mended, with no test of their own.
The year-fast test shows that the join works and that its first entries are refused, but does not wait a year. It
waits out 200 s and 1,000 s.
