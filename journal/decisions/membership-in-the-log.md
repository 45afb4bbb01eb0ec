# The log holds its own membership

**Problem.** A starting replica asked both others, since it cannot tell an old disk from a good one. So with one replica down, any restart stopped the server until the third was back.
Three was built into the gate, the verdict, the watermarks and the follower's commit. A replica was replaced by reusing its number and restarting all, and moving one paused writes for 4.9 s.

| Option | Verdict |
|---|---|
| Ask a majority of the others | Not built. Of three that is still both. Of five, a lost zone can leave too few. |
| Trust a disk that was stopped cleanly | Not built. A snapshot of a clean disk is clean. |
| **Vote a silent replica out, down to two, and ask every voter** | Chosen. It also gives learners, growth and five voters. |

A model of it broke in three ways at first, and its rules are kept (`gate.rs`, `steward.rs`). Three tests take one rule each out of the real code, and see a commit lost (`tests/log/members.rs`).

## What the model left out

| Found by | Problem | Rule |
|---|---|---|
| Reading | A learner cannot lead. If it holds the longest log, as after a power cut at its leader, every voter that starts waits for it for ever. A voter that has received its own uncommitted removal is in the same place. | A replica that is no voter is sent only what is committed. |
| Reading | All voters lose their disks, and a learner has the data | It writes a membership that names it a voter (`overruling.rs`). The operator's word that voters are lost uses the same step. |
| A second reader, a model | A replica that had missed a move compared its log only with those of the members that it knew. On the operator's word it overruled a newcomer with more, and commits were lost. | Nobody overrules if any answer has a later position. |
| Reading | Four voters may already be three, whose commits are on two disks | Four survive one lost disk, and only five survive two. |
| A test of growth | A sole voter asks nobody, so its disk from before the growth would serve alone | It also asks every replica in its config. |
| Three tests of refills | A replica that came back was a learner until it had been refilled. The death of either voter meanwhile stopped the log, which three voters had survived. | A former voter is promoted as soon as it answers, if the voters are even in number. That needs no larger majority. |
| Reading | The same for a new replica would count its empty disk as a lost one | Only former voters |

The model only promotes a learner that has caught up. Without that condition it still holds: 601,345 states searched with three replicas, and 72,000 to 84,000 walks each with three, four and five.

## Choices

- **One entry for each change,** by openraft's `append_membership`, and no joint memberships. It refuses a change until the last one and the leader's own first entry are committed, which the model needs. It lets a removed voter campaign, so our own timer forbids that.
- **A process that has ended is voted out at once.** It can do nothing until it has asked every voter, so waiting gains nothing. A silent one gets 3 s, counted by the others' answers and not by the clock, so a pause or a load that all share votes nobody out.
- **The operator's plan is in the first log,** and the others copy it. If each leader followed its own config, two configs would undo each other's changes.
- **The config's address comes before the membership's,** so that the same disks can start on other machines.
- **One command, which applies the config,** in place of one each to add, remove and move. The config must reach the hosts anyway, and a move is then one plan.

**Wrong guesses.** A leader that rests sees a follower's end only a second later, so I woke it whenever a follower's watch ended. A candidate ends its watch too, and the old leader's heartbeats then spoilt the election. It now pings that follower alone.
I also stretched the 3 s under load, as other waits are. On a busy machine a dark replica then still voted after 6 s, and a restart stopped writes for 11.7 s.
A start also waits 250 ms for members that it does not need, since they may know that the voters went back. I first paid that in each of a start's four rounds.

**Price.** If one of the last two voters dies, the log waits for it, or for the operator's word. Before, the third could have taken its place if it came back without a restart.
