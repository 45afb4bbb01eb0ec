# K1981: handing a log back puts off a vote

**Fixed.** Found by the `zones` part of `checks`, in one of 23 outages. Two of five voters went dark. Two logs voted them out after 3 s.
The third was led by a stand-in, which handed it back to its first choice 2.8 s into the outage. The new leader counted the silence afresh. At 6 s another voter lost its disk, and that log then waited until the dark ones returned.
Nothing was lost, but the manual says that only a second fault within 3 s waits.

| Option | Verdict |
|---|---|
| Tell the successor since when each voter is silent | A new message, for a hand-back that is never urgent |
| **No hand-back while a voter's answer is overdue** | Chosen. The vote comes within 3 s, and the hand-back follows. |

A leader that dies, or is unfit, still leaves its successor to count from nothing. That is a second fault.

The first two forms of the test paused the first choice, and passed without the fix: a process that has run late declines the lead for a while. With a restart, `members::a_leader_votes_the_silent_out_before_it_hands_the_log_back` fails without it.
