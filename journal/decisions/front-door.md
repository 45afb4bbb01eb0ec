# The front door

**Problem.** A link showed nothing before a join. An app that sells access could only hand out a secret, which anyone could pass on. A link on a poster died when its maker's key was replaced. Between a warning and a ban there was nothing.
[The spec](../../docs/spec/door.md) has the rules. All options were weighed on paper.

## A pass

| Option | Verdict |
|---|---|
| An invite with one use for each user | A commit and a row for each, the app must be online as a moderator, and whoever sees it first can use it. |
| A signature by a moderator's key | A second kind of authority to check, and to end when that moderator goes |
| **The invite's signature over the user and a deadline** | Chosen. A join is such a signature already. Pausing, rates, uses and revoking hold with no new code, and the app holds no member's key. |

- **Late.** The first design compared the pass with the commit's time when checking the entry's form. That would refuse a retry of a join that had been committed. Now the entry's deadline may not be after the pass, so the one rule about lateness decides.
- **Once.** Binding the pass to the user's turn needs no state, but its issuer cannot know the turn. A used pass is counted like a rate until it ends, which is why it lasts at most 30 days. A loss that takes the join frees the pass.

## A preview

| Option | Verdict |
|---|---|
| The name in the link | Stale, and unproven |
| The settings, with their root | It shows application keys and the rules to strangers. |
| A signed word of the authority | It could say anything, and no member would see that. |
| **A root of the name and the topic alone, outside the other roots** | Chosen. The answer has one size for any group, and members check the same root. |

It takes an admission, so a dead link or a banned key learns nothing. It is off by default, and only the owner sets it.

**Wrong guess.** The page first asked the link's web address as soon as a newcomer opened it, so any link could learn their network address and key. The test that a page calls only its home caught that. It now asks elsewhere only at the press of a button, and with a throwaway key unless the link is a pass.

## A lasting link

An invite dies with its maker's key so that a thief's invites do. So the owner marks one as the group's own, which also revives one that is published already.
Asking for the phrase was considered, and dropped: a thief with the owner's key can make a moderator whose invites last anyway. After a theft the owner must look through the invites, as through the roles.

## A timeout

| Option | Verdict |
|---|---|
| A field in the member's row | The row goes with a leave. A reader who replays the rejoin could not know what to put back. |
| A meter, as for slow mode | No root covers it, so nobody could list timeouts with proof. |
| A ban with an end | Bans keep people out, and every reader of them would change. |
| **A map of its own** | Chosen. It costs nothing in a group that has never had one. Each new timeout drops those that have ended, so no timer is needed. |

A circle's fold cannot see the group, so there the authority enforces it, as it does a lockdown. The judge checks that by dates. An audit cannot.

**Left.** Someone who is timed out can still leave and come back under a new name, as often as slow mode allows.

## Measured

`clients/python/tests/measure_door.py`, with optimized builds and three replicas on loopback. The machine's 32 cores had a load of 80 to 125, which explains more of the differences than size does. Each cell has the medians of two runs of 41 calls, in ms.

| Call | 1 member, 1 timeout | 20,000 members, 16,384 timeouts |
|---|---|---|
| A post | 4.7, 6.0 | 3.8, 3.6 |
| Setting a timeout | 3.7, 3.7 | 3.9, 4.3 |
| Reading one | 1.1, 0.9 | 0.6, 0.5 |
| Listing all | 1.1, 0.8 | 28, 37 |
| A timeout that drops all others, once | 3.8, 4.7 | 113, 102 |
| Making a pass | 0.01 | 0.01 |
| A preview, on a new connection | 2.1, 2.2 | 1.8, 2.3 |
| A join by a link, likewise | 8.2, 9.6 | 4.7, 8.2 |
| A join by a pass | 8.5, 8.7 | 5.4, 7.6 |

Dropping 16,384 ended timeouts is one commit, so its log waits a tenth of a second. It takes that many commits to set up.
