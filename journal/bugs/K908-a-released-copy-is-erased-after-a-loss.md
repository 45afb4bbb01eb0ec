# K908: a released copy with the only saved commits is erased after a rescue

**Fixed.** Found by the tester who checks a record against the promises, a model, on real processes.

**How it showed.** The standby was down, and the group was handed to a server that was then lost. The owner rescued it at the standby. The source erased its released copy unasked, which alone had the last messages.

**Cause.** A released copy was erased once any later tenure was safe. That holds along handoffs, and not across a loss.

**Fix.** If a loss has followed the release, the copy becomes a stopped one in place of being erased. It then goes the way of any such: erased if the present history has its seal, and otherwise kept, with a failing `status`, until `server drop`.

Asking for the seal in the handoff's own driver was not built. `status` and `server drop` would each have needed a second case.

**Cost.** After such a loss the operator must drop the copy.

**Test.** `feeds::after_a_rescue_a_released_copy_stays_only_if_it_has_more`, seen to fail.
