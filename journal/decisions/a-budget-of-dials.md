# A budget of dials

**Problem.** When [opening night](../runs/opening-night.md#the-whole-at-889dc763) collapsed, a join dialled 67 times, and 300,000 tails kept dialling (K2184). This is the clients' side.

## Counted first

`crates/client/tests/client/dials.rs` counts one user's connections to any server, on simulated time. The authority has five replicas and the link two more hints, and the user tries again after each error.
Each cell is the worst of a join, a return, a tail and a write: in the first 30 s; in the 120 s after them.

| The user | Silent: before | Now | Resets: before | Now | Not serving: before | Now |
|---|---|---|---|---|---|---|
| Waits at home | 7; 6 | **4; 5** | 32; 27 | **7; 8** | 7; 10 | **3; 4** |
| Had gone direct | 23; 45 | **9; 4** | 118; 242 | **15; 9** | 13; 16 | **14; 7** |
| Has no home | 27; 71 | **25; 52** | 134; 360 | **36; 105** | 64; 141 | **35; 114** |

The test gave each case a world of its own before, and now plays twelve users in one. Those who had gone direct were the fault: they never went back to a home that could only say to wait.

## Design

| Part | Chosen | Not chosen |
|---|---|---|
| Where dials are paid | In the user's link to each server, which requests, copies to other replicas, probes, searches and questions all pass. Three are free, and then the gap doubles from 0.5 to 1 s. | In the router, which does not see replicas. |
| The longest gap | 4 s for a home and for a user with none, who must find it back within 5 s. 16 s for others. | One long gap would make each recovery that much later. |
| A refused dial | Is free, since no process is there to harm | |
| One that is dropped early | Is refunded. A lying home could otherwise use the budget up, by falling silent until a probe begins. | |
| A user who is stuck direct | Goes back to a home that says to wait, unless it has lied. It can then hold them as long as anyone who never left. | |
| A held spot check | Every tail makes one in 15 to 30 s, so a million probe at 45,000 a second. Above 100,000 members only those with a turn within 2 s do. The others fail, their sessions say so, and the next check, one to two minutes later, goes around the home. | To let the word of overload excuse it. An authority that does not serve signs none. |
| Its search | Four spans later, so 5 to 6 minutes in the largest groups. A home that lives searches for its readers. | Built and taken out: no search after a first probe that is told to wait. A test showed that a former authority which is also the home then talks its user out of it. |
| A tail that is sent on | Stays open until its turn, and for good if it moves ([K2186](../bugs/K2186-readers-are-late-after-an-outage.md)) | To close it and wait would leave the reader with nothing for a minute. |

**The price** is in the promises, for groups of over 100,000 members. A cut-off home's tails wait for their turn. A home that calls a tail live and holds its checks is left after up to 164 s, where that was 44. By claiming an outage it already had 144.

## Left

- **1.5 dials a join is not reached** while the authority cannot sign that it is overloaded. A joiner then makes a probe and one round of the hints every one to two minutes.
- In a long outage a million tails still probe once in 90 s, which is 11,000 dials a second. The promise that a home holds a tail for two minutes at most requires it.
- It is not the only back-off. The router keeps its longer wait after being turned away, and the transport its 4 s. The second packet after 150 ms is part of its dial, and is not counted.
- A user with no home who has no chain yet asks each hint every few seconds.
- Browsers cannot tell a reset from a refusal, so there only silence and `Unavailable` are paid for.
