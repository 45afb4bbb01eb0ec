# K762: a stranger spoils a published link until 2106

**Fixed.** Found by the tester of the guards, a model, on 0.5.0: the case `guards/06`.

**How it showed.** One key sent 65,536 joins with the last possible deadline. From then on a former member's `join` by that link exited 7.

**Cause.** A refusal is kept until its deadline, in one account for all who hold the invite. Once that is full, the answer is `Unsettled` in place of the `WrongTurn` that each return needs, or the `DeadlineTooFar` that a fast clock needs.

| Option | Verdict |
|---|---|
| Keep no refusal of a far deadline | Whoever has seen the join could land it later, after its author was told no |
| One small account for all far deadlines | A stranger fills it for good, and every newcomer with a fast clock gets `Unsettled` |
| **An account for each doubling of the distance, each half as large, down to 64** | Chosen, and the only one built. An account stays full for at most twice its distance. Under 1,500 rows of an invite outlast a day, which is no flood. |

A former member also keeps their own account, which mends links that are spoilt already.

**Cost.** While a flood goes on, an invite can hold twice as many rows as before. A newcomer whose clock is an hour fast can be held up for about two hours after one, and so on in proportion.

**Test.** `far_deadlines_spoil_a_link_neither_for_a_former_member_nor_for_a_fast_clock` in `whole/doors.rs`.
