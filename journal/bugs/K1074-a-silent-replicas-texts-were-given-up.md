# K1074: a reopening gave up texts that a silent replica had

**Fixed.** A lead of the tester of the operator's tools, a model, from reading. With one replica down and one block damaged on the other two, a reopening listed its texts as missing, which purges them on the third as well.

**Cause.** One fellow's "I lack it" counted as the answer of both.

**Fix.** A block is given up only once every fellow has answered. Until then `server reopen` says `unreadable`.

**Cost.** Such a reopening or rescue waits until the third replica is back, or replaced.

**Test.** `damaged_standbys::no_text_is_declared_lost_while_a_replica_that_may_have_it_is_silent`, seen to fail.
