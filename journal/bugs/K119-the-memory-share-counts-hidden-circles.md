# K119: a member could count hidden circles by filling the group

**Fixed for one member, and a stated limit for a crowd of keys.** A member now stops at [quotas of their own](../decisions/quotas.md), which follow the server's memory and lie far below the group's share.
With 2 MiB and 0, 3 or 20 hidden circles, they make the same number and get the same answer: `the_room_that_is_left_does_not_tell_how_many_circles_are_hidden`. What follows is the earlier, partial fix, which still blurs what a crowd can learn.

Found by the tester of the limits, a model, on real processes, with a control that passed.

**How it showed.** A member makes circles until `Full`: 16,336 with no hidden circle, 16,333 with 3, and 16,299 with 37. It came with [K52](K52-one-user-filled-the-memory.md)'s fix.
A member who stays at the limit needs no like server: she sees each hidden circle go.

**Cause.** A group's share of the memory counted all its circles exactly, against a limit that anyone can work out.

**Fix.** A refusal begins at a random distance past the limit, and ends at another short of it. Each is at most 1/64 of the memory, and is crossed only once.

| Option | Verdict |
|---|---|
| Count only what the member can see | Keys cost nothing, so that bounds nothing. |
| Coarse steps at a secret, fixed offset | With further keys she moves the group to a step's edge, and watches single circles from there. |
| New noise for each request | Requests are cheap, so it averages out in minutes. |
| **New noise for each crossing** | Chosen. Each sample takes filling and freeing about 1/64 of the memory, and `status` fails meanwhile. |

**Tests**, both seen to fail without the fix, in `crates/server/tests/server/growth.rs`: `the_room_that_is_left_does_not_tell_of_fewer_circles_than_it_varies_by` and
`a_member_who_keeps_the_group_at_its_limit_sees_no_hidden_circle_come_or_go`. The first now compares six servers on each side, since one pair can differ by 3 by chance.
It has 8 MiB of memory. With the 2 MiB that first showed the bug, three circles are more than the noise, so `the_room_that_is_left_does_not_tell_how_many_circles_are_hidden` is still an expected failure.

**On real processes** that were told of 512 MiB, ten circles at a time: 22,450 and 22,220 beside none, 22,000 and 22,020 beside 3, and 22,410 and 22,050 beside 37.

**Cost.** One more lock for each write, which was not measured. Near its limit, a group can be refused by one replica and not yet by another.

**What no limit can hide.** Finite room runs out sooner if more is stored, so `Full` still shows the server's total to within about 200 circles at 512 MiB, and 3,000 at 8 GiB.
By reading, the limits on a handoff's copy and on the disk are not blurred in this way.

## An attempt to refute the limit

By a model that did not write the argument. **The argument stands. The claim that `status` fails meanwhile was false.**

Newcomers' circles stop at a quarter of the memory, and that `Full` counts hidden circles as the later ones do. `status` rightly passes then, since the group still takes joins and messages.
On real processes that were told of 128 MiB, with default quotas, fresh keys made 3,240 circles beside none and 2,600 beside 600. Both times `status` exited 0, and only counted two refusals.

A pool that counted only the asker's own circles would bound nothing, and a pool for each invite would still count the circles of others who came by it. So this leak closes no better than the first.

## One circle's going can still show

`a_member_who_keeps_the_group_at_its_limit_sees_no_hidden_circle_come_or_go` failed once, on an unfinished fix of K705 that only moved the random draws. Played for 100 rounds in place of its four,
the member saw the hidden circle go in 2. The room that comes back from her own retries can end just short of the edge at which a refusal stops, and one circle then crosses it.
No edge can prevent that, so it is part of this bug. The test is unchanged, and about one change in twelve to the order of draws will make it fail for this reason.

## Open again

It is an open bug, and no limit. **No full fix has been built, for lack of time.** [K510](K510-raiders-join-each-others-circles.md)'s fix makes circles count a fifteenth for a group-wide write's share, but they still use up the room that is free.
To reserve each member's allowance at the join would, by calculation, admit about 220 members at default quotas, whatever the memory: a quota of circles is 1/585 of it. The disk's quota is a rate, and so has nothing to reserve.

Two tests were replaced. The fragile one's claim, that she never sees a circle go, is false, and is now an expected failure over 100 rounds. `a_member_cannot_keep_the_group_within_one_circle_of_its_limit` keeps what the edges do give, over 16 rounds.
The test of quotas now tries three of them, beside up to 20 members who have each used up theirs, and demands the exact count and answer.

## Two attempts, built and not kept

Both gave the group-wide stream a fixed share of the disk, and charged what is written in circles to its writer. Each replica counted in memory, which is enough to try the rule. They ran on real processes, once each.
In a variant of the case `limits/17`, each of 40 keys floods a circle of its own.

| A writer's share of the half that circles have | What fitted with nothing hidden, and beside a hidden circle | Control | Verdict |
|---|---|---|---|
| An eighth, so that only the whole disk is shared | 258.5 and 234.7 MB, beside 24 MB | 256.7 twice | Leaks as before: a few keys reach the whole disk. |
| A sixteenth, divided by the joins and other lasting entries so far. That sums to less than the half for five million joins. | 38.0 and 38.0 MB, beside 4.8 MB | 38.0 twice | Closes the leak, and refuses honest use. |

With the second, `limits/17` cannot set up: the owner, alone on an empty disk of 600 MiB, gets `Full` before her circle has 24 MB.
By calculation each of 60,000 members would have 50 kB in circles on 100 GB, and a raid's joins would shrink that for good. That is worse than the bug.

The first passed the unchanged case, but by chance: `Full` still came from the whole disk, and its control failed. That control also fails with no change, by 67.8 against 52.4 MB, so one run of the case proves little.

**Why no rule does much better.** Let a key be granted *a* bytes in its circles while all others are silent. If no answer depends on hidden circles, it is granted them whatever the others have written in theirs.
All may use theirs, and what is saved stays when its writer leaves. So the grants of all keys that have ever joined must fit the disk together, and keys cost nothing: either joins end for good, or grants tend to nothing.
For memory, 60,000 members who may each be in 1,024 circles would need 21 GB set aside. So hiding, open joins and useful circles cannot all be had on a finite server. Nobody has tried to refute this yet, and the bug stays open.

## A second reading of that

By the tester of the handoff's fourth fixes, a model, from reading. Nothing was built.

**It holds, on its three premises:** perfect hiding, no bound on the keys that ever join, and nothing that expires. No rule that keeps all three was found.

It says nothing of a group with a bound on its joins, or with a retention in its circles. An operator who gives 100 GB to a group of 1,000 could grant each member 50 MB, and a refused join would show only a public count.
For such a group the leak is a price: a stated size, and a disk that stays mostly empty. The second attempt refused honest use because it was sized for five million joins.

**Outcome: a [stated limit](../../docs/promises.md#stated-limits),** by these arguments. Its tests stay as they are, and fail if the limit ever goes.
