# What an authority lets in

**Problem.** The [line](overload.md) refused a crowd and told each joiner when to return, because a request could not wait without
looking lost. Status frames removed that reason. The line also knew nothing of homes, and nothing rationed handshakes, so direct
joins at three times capacity fell to zero. By reading: two connections with a fresh key could hold every call, one answer could
start 700,000 follows at a home, and one user could fill its directory.

## The queue

| Question | Chosen | Not chosen |
|---|---|---|
| Scope | One for each group | One for the replica. A frozen group would hold every place. |
| Writes | A window of their own, held only for the check of signatures | The joins' window, held until the commit. A hidden circle's writers would make outsiders wait, and so be measured. |
| Fresh keys | Two levels: fixed shares, then keys. Homes with no member are one key. | One level with a small weight each. A thousand fresh keys outweigh any home. |
| A key that arrives | Waits a whole stride | Goes at once. A key with one request at a time would then be served as often as the largest. |
| Order in a long queue | Newest first past 2,048 | Oldest first. On paper, the head of an overloaded queue has no time left, so what is served is wasted. |
| Weights | The roster's index of homes | A count on another thread every 10 s, which was built first. Until it ended, all homes weighed the same: 251, 253 and 296 turns where 585, 195 and 20 were due. |

In simulated time, with disks that hold one replica to 3,138 joins in 10 s and joiners who give up after 10 s, the second 10 s
answered 3,160 at three times that load and 3,582 at ten times, while writes went on. Processor time and handshakes cost nothing there.

## Handshakes

A queue of requests cannot help when the handshakes alone fill the cores. Of three ways to slow them, only the last was built.

| Option | Verdict |
|---|---|
| A fixed rate | It is wrong on every machine but one. |
| Ask the authority whether its queues are long | One group's crowd would shut out every user of the server. |
| Threads of lower priority | They slow down exactly while requests fill the cores. The niceness is 5, which by the scheduler's weights is a quarter of a core. |

Waiters are held, not closed: a closed caller tries the next replica at once, and a held one costs a socket.

## Quiet connections

The transport pinged any silent connection with an open call, every second between servers and every 10 s from a user. It now pings
that early only while a reply has not begun. A new call still finds a dead peer as soon as before.

Connect limits stretch only on round trips that were completed. Stretching them on timeouts was rejected: after a long partition the one
shared attempt would sit in the kernel's backoff for half a minute.

The limit of two writes in 2 ms between servers is gone, since trunks gather their own. What that costs homes was not measured.

## Left

- A home's own queue is oldest first among users, so lasting overload through homes may still waste what it serves.
- Requests carry no deadline. A hop drops one when its caller hangs up.
- The count of groups that a user has had filed is in memory, and starts again with the replica.
