# Reopening, and who may

## The problem

Two tenures with one loss number share positions. A restored server has forgotten the losses that were declared after its backup, and two copies of it may be reopened at once.

| Option | Verdict |
|---|---|
| A random loss number | A position has 13 bits for it below 2⁵³, so two of about 100 reopenings would meet. And cursors need numbers that rise. |
| A number from the clock | Too few bits again, and it rests on a clock |
| Ask the witnesses, then sign | Mends the forgotten losses. Two copies that ask at once get the same answer. |
| **Ask, sign, show the record, and serve only if no witness shows a rival** | Of two copies that share a witness, the later one hears of the earlier. It costs a second round trip. |

A witness files one branch, so it also keeps the highest loss number that it has seen on any other. Without that, a weak loss that an owner's record overruled would have its number used again.
That number is unsigned, so a false witness can waste numbers or refuse. The server tries three times, and the operator can overrule it.

Nothing is logged before the second answer. A record whose tenure never begins only uses up a number, so the command can be interrupted and repeated.
Two copies that share no witness that answers can still take one number. That is why a group with no answer stays held without `--anyway`.

## The standing order

An operator must reopen 10,000 groups with no owner awake, and a former authority must not take a group back. So the right is the owner's grant to whichever server governs, and any record
that the owner signs beats a loss that rests on it.

| Option | Verdict |
|---|---|
| Every group has it unless it is withdrawn | Gives servers a power over released groups that their owners never signed for |
| A record after the genesis | A second signature and round trip in every founding, and a chain of two records in every link and lookup |
| **A new version of the charter** | No more bytes. A group of 0.4.0 has none until its owner gives it. |

So an operator's command lists a group of 0.4.0 as waiting for its owner.
