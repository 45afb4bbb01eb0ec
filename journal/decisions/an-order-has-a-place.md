# An order names its place in a sequence

**The problem.** Rulings, registrations and deletions were safe to repeat, but not to reorder (K744). A copy can wait between two replicas, at a paused replica, or in a proxy. Going around a paused replica (K751) makes such copies common.

None of the options that lost was built.

| Option | Verdict |
|---|---|
| A deadline on each order | The copy in the case was only 4 s late, and clocks differ. |
| The leader drops proposals that their replica has given up | It misses a request that waited before the replica. |
| Apply an order only at the log's exact count | Every registration would fail a concurrent block, and most in a flood. |
| A version for each subject, kept for good | A row for everyone who ever had an account. |
| **The log's count, checked against the last order on the same subject** | Only orders on one thing conflict. Old rows can go, since an order from before them is refused. |

**Who fixes the place.** The giver, because only it knows whether it still waits. `admin` asks a replica for each log's count, and sends those with a random id to every replica that it tries. A copy that meets its own id succeeds and does nothing. One that meets another order fails, and the operator decides.
A user's client sends place 0, and is told the present one if that is too old. A first registration thus still takes one request, until a log has had orders on 65,536 subjects. An address's quota gets the first request back.

**Cost.** One more request for each `admin` change. One more request and commit for `unregister`, for a repeated `register`, and for every registration past that size. Up to 65,536 rows of about 24 bytes in each log.
