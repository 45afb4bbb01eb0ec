# K1033: a rescue strands a member who knows one more record

**Fixed.** Found by the second tester who checks a record, a model, on real processes. The member had seen a renewal at the lost server. No other server had, so `status` passed and `settle` saw no dispute.

**Fix.** Both clients show their chain to a source that answers with an undecided rival. Its `status` then fails, and the owner's settlement moves the member. No rule may move them sooner.

**Test.** `a_member_who_alone_knows_a_record_of_the_lost_server_is_brought_over_by_a_settlement`, which failed first.

**A first version showed too much.** A member whom a lying source had put on a false branch took it to the honest authority, which stopped. Two seeds of the simulation found that. Rust now shows only a server whose branch has a loss of its own. TypeScript still shows any that seems behind.
