# K203: an invite key that was published again kept its hidden uses

**Fixed.** Found by the tester of the clients, a model, on real processes. [K150's fix](K150-a-link-of-one-use-admits-two.md) caused it, and no release has it.

**How it showed.** A member used a link of `--with C --uses 1`. A library published its keys again with one use, and a stranger's join was refused.

**Cause.** Uses that a stream does not count were kept by stream and key, until the first invite's expiry.

**Fix.** Their account also has the position of the commit that made the invite. A stream of format 1 has that among its makers and not in the row, and `State::invite_position` reads both.
The row alone would forget a use at the stream's upgrade. Commits, the fold and commands logged by 0.3.0 are unchanged.

**Test.** `an_invite_that_is_published_again_has_all_its_uses` in `crates/server/tests/server/joining.rs` failed before. The tester's script and its control pass.

**Cost.** None.
