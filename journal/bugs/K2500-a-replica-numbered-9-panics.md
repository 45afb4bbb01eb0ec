# K2500: a replica numbered 9 or more panics at every start

**Fixed.** Found by three testers, all models, on real processes. Each move takes a new number, so a server's seventh got there.

**Cause.** Checkpoints were staggered by `due - due / 8 * number`. That overflows from 9 on, and is zero at 8, so that replica saved after every write.

**Fix.** The number is taken modulo 4. It costs nothing.

**Test.** `a_replica_may_have_any_number`.
