# K750: an expired token registers after a long outage

**Fixed.** Found by the tester of the operator's tools, a model, on real processes: the case `restore/08`.

**How it showed.** After 8 days off, a home called a token of one hour live, and a stranger registered with it.

**Cause.** While the time is in doubt the server goes by the earlier one. Invites had a guard for that, and tokens did not.

**Fix.** A token that ends between the two times gets `Unavailable`, and is not listed as live. `BadToken` would be a final answer, and false if the clocks are wrong.
No token is made during a doubt, since its life would count from a time that may be days early.

**Cost.** Such a token waits for the doubt to end.

**Test.** `wrong_boots::a_token_that_may_have_ended_during_a_stop_registers_nobody`, in which it registered.
