# Voting out keeps a commit on two disks, and in two zones

**Problem.** [Voting out](membership-in-the-log.md) made the rules for disks count only those that were left: K2400 to K2403. The hard one is [K2401](../bugs/K2401-the-last-commits-were-in-one-zone.md).
Any three of five voters in zones of two, two and one span two zones. Of three that are left, two may not.

The manual also promised that five go on through a zone and then any one more. If that one is the third zone's, two replicas in one zone are left. So one of the two promises had to give, and receipts come first.

| Option, weighed by reasoning | Verdict |
|---|---|
| Never shrink to voters in one zone | Not enough. Of `aab`, the two in `a` are a majority. |
| Never give a zone a majority of the voters | One line. But after a zone's loss a dead voter must then stay, so any restart or further loss stops the server. Five would be worse than three. |
| Keep one voter for each zone, and make the rest learners | Two in three further losses stop the server. |
| Shrink only for crashes, and not for planned stops | It keeps the old promise, and loses the same receipts to `kill -9` in turn. |
| A joint membership of openraft | It ties elections too, and its changes are not one entry each. |
| **An acknowledgement counts once two zones have the entry** | Chosen. It sits beside the wait for the leader's own disk. Only the loss of a second zone stops the server. |

A change of membership is held to the rule of the one before it too. So whoever starts under a membership with zones knows that one zone's disks held nothing alone, and needs no `confirm loss`. A leader of 0.7.0 keeps no such rule, so it counts only once the third set of commands is on.
A plan with a majority in one zone, or with no zones, is left as it was: its operator has chosen that.

## A cut link

To the leader, a cut to a zone looks like that zone's loss. If it votes the zone out and is then lost itself, three healthy replicas stop. The third zone can tell the two apart, since the stranded voters ask it for votes.
So it says so in its acknowledgements, and they stay.

**A wrong guess.** I first kept only the voter that was heard. But the second of a stranded zone grants the first one's trials, and so never campaigns itself. Its whole zone now stays.

Two more were found by a tester: [K2416](../bugs/K2416-a-plan-alone-required-two-zones.md) and [K2417](../bugs/K2417-a-voter-that-could-not-be-called-stayed.md).

A cut that refuses connections looks like ended processes, which are voted out before anyone has campaigned. Commits are then still in two zones.
