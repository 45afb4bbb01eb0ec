# K2654: a full home refused a replacement

**Fixed.** Found by a tester of the operator's tools, a model. `key replace` gave a false cause, and the thief went on. A restore onto a full disk never ended its start, and a full witness kept no key.

**Cause.** Only a lack of memory made a home take the head alone. On a full disk its commit failed as `Full`, which a client takes to mean that the head was stored.

**Fix.** A head, the list that follows it, and a key that a witness keeps or gives back may use the reserve. If even that fails, the answer is `Unavailable`. The tests are `a_full_home_takes_a_replacement` and the next.

**Cost.** Each user or calling server may take a 256th of the reserve, and all of them a quarter, which members' removals share.
