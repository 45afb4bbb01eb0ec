# K916: a full server would not dismiss a standby, or withdraw the standing order

Found by the tester of the operator's tools, a model. Both commands exited 6, although a full server refuses only what adds.

**Cause.** Every amendment booked room as an addition.

**Fix.** One that takes a right away uses the owner's part of the reserve, as a ban does. That includes the amendment which puts her recovery key in charge.

**Test.** `a_full_server_lets_an_owner_dismiss_the_standby_and_withdraw_the_standing_order` in `saved/full_disks.rs`, which failed first with `Full`.
