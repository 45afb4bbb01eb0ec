# K2750: a pass admitted twice

**Fixed.** A tester, which was a model, found it (`rules7/04`). A member used a pass to the group and a circle, was kicked from the group, and came back by the same pass.

**Cause.** Each stream counted a pass for itself, and the group's join had ended at `AlreadyMember`.

**Fix.** The first use of a pass to several streams leaves a mark with the user's stay in the group (`Rule::PassesSpentTogether`). Its other joins hold only during that stay, and never for a circle that one of them found the user in. Spending only the joins of one request would not do: the holder can send a pass's parts apart.

**Left.** One who is in a circle, keeps that part of the pass back, and is kicked from the circle alone can use it. It is then a pass that has not yet admitted them there.

**Cost.** A row among the refusals for each such pass, until it ends. A pass to one stream costs nothing more.

**Test.** `passes::a_pass_that_let_a_member_into_a_circle_does_not_bring_them_back_to_the_group`, and the one after it.
