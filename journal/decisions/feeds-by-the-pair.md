# Feeds cost by the pair of servers

**Problem.** Each group with a standby had a task that woke four times a second, and had the standby commit a cut every 10 s. The standby had another for each copy. 8,000 idle groups took 1.9 cores and 2.7 MB/s, and all began anew at each change of leader.

**Design.** One task on each log's leader looks at what differs between views, and gives a changed group a *turn*, which is one cut. For the lag it keeps one *line* to each standby. Its beat says that the line's copies had everything when the beat before was answered.
The standby stores the beat once, and marks each copy with its line.

The other options were weighed on paper.

| Question | Chosen | Not |
|---|---|---|
| What does a beat vouch for? | The view of one period ago. A group whose hidden circles are busy has landed its cuts by then, so its lag is that of a quiet one. | The present view, once its cuts have landed: the delay would show circles. A beat only for resting groups: so would the difference. |
| Who is on a line? | The copies that are marked with its random name. Two feeders cannot vouch for each other's groups, so a former leader needs no fence. | All copies of a source but those listed: a restored source would vouch for groups that it has forgotten. |
| How does a new leader begin? | It sends 512 digests in a request, and only groups that differ get a turn. | A question and three commits for each group, as before |
| How is a rollback of the standby found? | A beat names the last that was answered, and bears the digests of the copies that have changed since. It also checks 32 others in turn, which finds a copy that an operator has deleted. | By the next cut, which an idle group never has |
| A group whose time is not its log's, or whose cuts are over a period late | It leaves the line, and its own cuts are timed at each beat | An offset in each mark, which would change every 16 s |

While a standby does not answer, only the beat is retried, and no group's turn begins.

**Measured** in release builds, on one machine whose load was 60 to 160. One run each, but two of the 8,000 idle groups now.

| | Before | Now |
|---|---|---|
| 8,000 idle groups: cores of six replicas; all traffic | 1.9; 2.7 MB/s | 0.1; 0.1 MB/s |
| 20,000 | | 0.14; 0.1 MB/s |
| 8,000: the slowest of eight first writes after all restart | | 0.6 s |
| One command rescues them, with a named witness | 8,000 in 24 s | 20,000 in 24 s |

200 groups cost as much as 8,000 do. A start still costs by the group: each is asked about, and each home sends its card to each.

**A test that rested on its seed.** `the_lag_counts_the_time_that_a_cut_was_on_its_way` took a change of the copy's date for the cut's arrival. On seed 4 of 12 the timer's last cut had the burst's own second, so the date changed only with the next cut, and nothing was missing.
On the others it stopped at an early cut, and never saw the timed one. The lag was right throughout. It now waits for the burst's commits.

**Costs.** A quiet group's lag reads 4 to 9 s, where it read 0 to 11. A rescue may keep messages 4 s beyond their retention. A line commits every 4 s at the standby, so a pair with a single group pays more than it did. A change of leader rewrites each copy's mark.
A cut that takes over a period shows in the lag, whatever stream it is of. A slow cut did before.
