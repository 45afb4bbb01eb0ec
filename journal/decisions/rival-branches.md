# Rival branches: a rule stops, and the owner settles

**Problem.** A loss needs no tenure's signature, so it can race any other record of the owner's. Both branches were then `Undecided`, and both servers went on ([K715](../bugs/K715-two-servers-govern-one-group.md)).

## Options

A bounded search over short branches compared the rules. It has no Raft, clocks or network. "Seized" counts the cases in which a server that kept one old order could move the true branch's readers.

| Rule | Result |
|---|---|
| None, as in 0.5.0 | Both serve in 677,909 of 836,571 pairs |
| The rescue wins | Seized in 42 of 170 |
| The handoff wins | Seized in 36 of 170 |
| Stop by rank alone | A former owner stops the group again after a settlement in 12 of 43 |
| A settlement lists records, not orders | Stopped again in 14 of 170, since one order makes any number of records |
| **Stop by rule, and settle by listing orders** | Both serve in none, unless two owners have each settled. Seized in none of 1,950. |

## What changed from the first design

| Change | Why | Figures |
|---|---|---|
| The newest owner speaks for the other branch if *either* begins with a loss | An owner who rescued and then passed the group on, or saved her phrase, left a handoff's branch that nobody could settle away | Pairs that can end as two groups: 112,725, from 143,325. No more are seized. |
| Rank goes by ordered losses and the count of orders, not by any loss number and the last hash | A server could raise its own rank by weak losses, or by trying keys. And each new record tossed the coin again. | An old order stops the group in 1,079 of 1,950 cases, from 1,612. The two changes were measured together. |
| A branch that has changed server outranks one that has not, and rank also decides between different owners | Six tests failed, in which a source kept a renewal's order and so stopped its successor | Not modelled. `disputes.rs` checks every pair of branches of three records in the real code. |
| A branch speaks for one whose last order it has | A former server can sign any record anew, and would stop the group after each change of owner | The same |
| Witnesses file rivals too, and do not vouch for a chain that yields | Otherwise the server whose branch the witness has never hears, unless the two can call each other | |
| A witness that does not know the group is asked once | Asking every 20 s made 1,935 calls in 15 minutes for 40 groups, where a test allows 400 | |
| `group settle` keeps the profile's own branch, or asks | "The one that serves" may be a former owner's, who can make its rank the higher | |

With the first two changes, 30 of 157,528 modelled settlements leave some reader behind, where none did. The two that the search printed have three branches, and a tenure that signed twice. The first design did not try those.

## Costs, and what stays

- A former owner with a former server, or two servers with an unused order, can stop a group until its owner settles. They move nobody. A group whose owner is gone then stays stopped.
- Whoever was named in a change of owner that a server kept back gets the group if a loss races it. That cannot be told from the case `rescue/02`.
- Two people who were each given the group can each settle their branch.
- A settlement is a loss even on the branch that is kept, so it ends the standby's appointment.

A wrong guess was that a message which is repeated on one branch would land twice if the other is kept. The simulation checks that, and 44 seeds had none.
