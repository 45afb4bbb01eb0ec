# K978: a lost removal that was refused once waits for its author

**Open.** Found by the reviewer of the clients, a model. A loss takes a promotion and the new moderator's ban. He writes before the owner has repeated the promotion, and again after. The ban is not repeated.

**Cause.** A removal is taken up once for each loss. After a refusal it stays listed, and only `lost --repeat` tries it again. The warning no longer says that the next write will.

**Options,** neither built for lack of time. Trying at every write would cost a search and a refusal each time, for good. The item could keep the role under which it was refused, and be due again when a snapshot shows another.

**Test.** `crates/server/tests/known/lost_decisions.rs`, as an expected failure.
