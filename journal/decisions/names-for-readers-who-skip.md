# Names for readers who skip

## The problem

Names came from joins, and from the roster's first pages. A reader who skips sees no join. The command line read 4,096 rows and then asked for each missing name by itself, and forgot all at each new roster root, which in a rush is every frame (K121).
The page showed keys for anyone past its first 5,000 rows.

## Options

| Option | Verdict |
|---|---|
| Rows in the first screen | No. A proven row is about 500 bytes among 60,000 members, so up to 25 kB more on every join, also for programs that show no names. |
| Rows in a tail's frames | Not built. A circle's frame would need a group-wide head to prove them under, and each reader would get again the names that it has. |
| A listing by keys | No. A listing has no proof of descent, so a second request follows whenever the head has moved. |
| **A read whose membership proof covers more keys** | Taken. It is one request for 1,024 users, under a head that descends from the reader's own. It writes nothing, so asking for a circle's author moves no head and changes nobody's frame. |

## When a name is stale

A stream's size, less its messages and its members, does not move at a join and rises at any other commit of state. So joins provably leave every name as it was, with no timer. After any other change a name is kept, and asked for again when it is next shown.
A purge that changes the roster has the page ask at once for all on screen.

## What remains

The count cannot tell a rename from a leave. Where people leave every second, a reader who shows names makes up to one request for each frame, and the authority answers each itself. That was not measured, since the lab's readers ask for no names.
With tens of thousands of such readers it would be the first thing to break. Rows in the group-wide stream's frames, built once for all, would remove it.
