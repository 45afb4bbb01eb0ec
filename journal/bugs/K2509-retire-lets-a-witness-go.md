# K2509: `server retire` calls a witness safe to switch off

**Fixed.** Found by a tester, a model. The server that named it served no group after its next restart.

**Cause.** `retire` looked only at groups and their members.

**Fix.** Each replica remembers who has sent it a run, and `retire` asks them all. A server that names another witness says so to the former one. The stored ticks would not do, since homes and former servers keep those too.

**What is left.** That memory lasts a day, and no restart. After one, `retire` waits up to 20 s for the next runs, and misses a server that is down just then. A server of 0.7.0 says no farewell, so its former witness needs a day or `--anyway`.
A user who is in no group keeps no home from retiring, and the verdict now says that such accounts end.

**Test.** `a_witness_cannot_retire_until_the_server_names_another`.
