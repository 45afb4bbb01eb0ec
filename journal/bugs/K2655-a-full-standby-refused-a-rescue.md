# K2655: a full standby refused a rescue

**Fixed.** Found by a tester of the operator's tools, a model. The copy was whole, and the owner's `rescue` said that the server was full.

**Cause.** Her order was filed like any stranger's chain.

**Fix.** Once it is checked, it may use the reserve, within the allowance of her other orders. The test is `a_standby_that_is_down_to_its_reserve_takes_the_owners_rescue`.
