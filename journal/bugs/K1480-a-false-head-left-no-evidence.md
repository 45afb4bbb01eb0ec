# K1480: A false head left no evidence

**Open, and not traced.** A sweep of the simulation found it at `80b14234`, in one of 3,000 seeds: `guildhall-sim --seed 900001602`.

A client had accepted a lying server's head, and its saved state lacked that signature (`dishonest/dupe.rs`). Whether the client or the rule is wrong is not known. No fix was tried.
It has no expected failure, since a seed replays only on its own commit.
