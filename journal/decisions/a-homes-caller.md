# A home must know its caller

**Problem.** A former authority could go on reading a hidden circle through a member's home. The home
left every check to the authority, and kept a tail's streams across a handoff. Three tests with real
servers show it: a kept `Open` sent to the home, an `Open` with a signature of zeros, and a server
restored to before its handoff that lets a puppet into its own version of a circle. Each failed with
its mend taken out.

| Option | Why, or why not |
|---|---|
| The home checks the signature | Not enough: the authority sees signed asks, and can send them back. |
| A second signature, for the home only | Works, for one more signature at the client and at the home. |
| A session between user and home | State at each replica, and a round trip or a token before the first join. |
| **The nonce is the hash of a secret that only the home gets** | 16 bytes and one hash. Chosen. |

A lookup needs no secret, since only the home ever sees it. A `Submit` gives its sender nothing that
a direct call would not.

That does not stop a puppet, who really is a user of the home. So a tail delivers a later tenure's
batch only after that tenure, or a later one, says that the reader has been in each stream since before
their place in it.

**What failed.** I first took the answer only from the very tenure that signed the batch. With handoffs
in quick succession that tenure is already gone, and the test of tails across handoffs reconnected
in 15 of 30 seeds. It passed on the one seed that I ran. It now passes all 30.
