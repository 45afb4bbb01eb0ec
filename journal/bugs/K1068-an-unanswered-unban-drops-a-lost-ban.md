# K1068: an unban with no answer drops a lost ban whole

**Fixed.** Found by the engineer of the clients, a model, by reading. It is K972 by another way: the banned user kept their place, role and circles.

**Cause.** A later write of unknown outcome made the ban moot, where a committed one turns it into a kick.

**Fix.** Both do the latter, in both libraries.

**Test.** A story in `repeats.test.ts`, seen to fail. Rust has none.

## Seed 247

The reading began with the one failure of 449 new seeds of Rust's test. A lost ban was not repeated, and each unban after it was refused. The seed passed on a later build, so it was not traced.
A likely cause is a second process that met the unban while it had no answer. The user is then unbanned, as they were meant to be, but the unban is refused, which the model does not expect. This fix would not change that.

Seeds 200 to 299 pass after K1255, which stores each receipt at once. That is no trace, since 247 passed before it too.
Seed 100208 failed because its retraction met `Withheld`. As in TypeScript, the model now takes that for a text which it already has as retracted, and 100200 to 100259 pass.
