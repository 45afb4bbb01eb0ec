# Consent to circles, and empty ones

Three faults had one cause: a member could make unbounded state in another's name, or in nobody's.
Being put in 60,000 circles made a kick stop the log for seconds. Being put in 1,024 kept the victim
from making their own. And 400,000 circles that had been left stayed for good.

## Consent

| Option | Why not, or why |
|---|---|
| A setting, "anyone may add me" | Whoever turns it on can have their allowance used up, and a refusal at the limit tells the adder how many hidden circles they are in. |
| Links only | It exists, but a moderator then needs some other way to reach the member. |
| An inbox for each member, with a limit | A pest fills it, and a full one shows others' offers. |
| **An offer in the circle's own state** | Chosen. It is an invite whose key is the member's own, so it expires, is revoked and dies with its maker like any other. It costs the member nothing, and a kick does not touch it. |

The server indexes offers by member, and a member asks for theirs. The answer is signed but has no
proof, since a proof would show the circle's head. No tail carries offers yet, so the page asks every
30 s while it is in view. A pest can still make 1,024 offers to one member. Each names the pest.

## Empty circles

Dropping a circle at once would lose the last member's receipt and their tail's last commit, and let
the `Create` land again with other ids. A tombstone would stay for good. So the circle is kept until
every deadline in it has passed, and is then removed with no trace. The group's time does not fall
across a handoff, so the `Create` is late everywhere.

That leaves five minutes in which a member could make and leave any number. Counting a circle against
its creator would show them when a circle that they left has died. It counts against its last member,
who saw that they were last, for exactly 300 s. The real moment of erasure would count hidden circles.
Every replica must know that member after a restart or an import, so a `Close` commit puts them in the
settings. Reading them back from the last slot would have saved a signature, and made a refusal
depend on state that no root covers.

| What else meets an erased circle | What it does |
|---|---|
| A handoff | Nothing is erased while one is under way. The next authority does it. |
| A replica's refill | It starts again if a circle in its list is gone, so the leader does not erase meanwhile. |
| The check for a restored backup | An absent circle shows a loss only with a receipt under 300 s old. A backup that lacks a whole older circle is no longer found out by that circle's heads. |

## What a kick costs

The limit stays at 1,024 circles, which was documented. Only their member can fill it.

| One kick in the ordered step, test profile, a busy machine | Three runs |
|---|---|
| 1,024 circles | 26, 18 and 19 ms |
| 1,024 circles, each of which it closes | 37, 32 and 39 ms |
| 60,000 circles from format 1 | 1.05, 1.10 and 0.87 s |

The last was reported at 6 to 9 s. Each removal copied the member's list of circles, which is now dropped
first. No new member can get there.

A request can hold 256 removals, which as one command would be nine seconds. It is now proposed four
removals at a time. Stopping at a count of circles would be tighter, but where the request was cut would
show that count. Many members who each fill their allowance and leave at the same moment still queue
their removals together. That is no more work than making those circles was, and a quota of rate is the
place to bound it.
