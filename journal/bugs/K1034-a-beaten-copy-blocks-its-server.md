# K1034: a beaten copy keeps its server from being a standby or a target

**Fixed.** Found by the second tester who checks a record, a model, on real processes. Copies are kept by tenure number, and the beaten one had the group's next.

**Fix.** Once its branch has lost, such a copy takes a number that no chain comes to, as a spare does. `status` shows that number. Asking for `server drop` first would have cost the only copy of that branch.

A server that holds a branch which is still in dispute now refuses to be the other's standby. `standby name` had exited 0.

**Test.** `a_beaten_copy_of_the_next_tenure_keeps_its_server_from_no_standby_and_no_handoff`.
