# K1800: a replica that has run on was behind

**Fixed.** Found by a reader of the code, a model.

**How it showed.** One replica is cut off. The other two commit, and are then both put back to a snapshot. The third has run on, so no stream [jumped](../decisions/jumps.md), and a position got a second receipt.

**Cause.** Each replica asked its fellows after its gate had opened, and took the first that had run on for proof that nothing was lost.

| Option | Verdict |
|---|---|
| Count the fellows' answers | The first plan, and wrong. The replica that has run on waits for nobody, so a write through it, or through a learner, is committed before the starters' draw. |
| That one holds its proposals when it hears two starts | One starter can open its gate before the other has asked it. Proposals that already wait in the log pass too. By reading. |
| **The gate finds it, and the leader records it first** | Built, in `log/src/restarts.rs`, as the log already does for a loss. A finder begins a new term and names it in each message. Every quorum has a finder. |

The gate has every voter's answer anyway. So the question to the fellows went, with its wait of up to 1 s before a first proposal.

**Cost.** A jump whenever two of three voters start together, and one of them was killed.

**What stays.** A write that only the third replica had in its log is committed before the draw, at a position that the lost future gave to another. No design moves it. In another world one of the two had it as well, its author has a receipt,
and only that one disk went back, which must lose nothing. The disks are the same in both.

**Test.** `jumps::two_disks_that_go_back_while_the_third_replica_runs_on…` grew from the expected failure. Each replica is the third in turn, voted out or not, and the write goes to it.
