# K1031: a settlement sets positions back

**Fixed.** Found by the second tester who checks a record, a model, on real processes. The owner settled at a server that had not met the rival. In 5 of 8 groups it drew a lower loss number, and unread counts stayed at 0.

**Fix.** Both clients send the rivals' highest number with the order. Showing the server the rivals first would stop it even if the order then failed.

**Test.** `a_settlement_at_a_server_that_has_not_met_the_rival_sets_no_position_back`.
