# K2186: readers are late after a provider's outage

**Open in part, with no expected failure.** After the mend [two visits were late](../runs/opening-night.md#a-quarter-of-the-release), and tails lagged more. The mend also promises less, so it is a trade. In [a quarter of opening night](../runs/opening-night.md#a-quarter-with-room), 783 resumes and returns took over 30 s, and calm came back only after 113 s.

**Wrong guess:** that they were the dark provider's, and began after its return. The report's time is the deadline's. By the records, 778 were resumes at the largest home, which was healthy, and began at 105 to 115 s.

| When | What the records and samples show |
|---|---|
| 104 s | The host of one of that home's six fronts took over half its time. The front's threads waited four times as long as they ran, and it went from sending 11 MB/s to 4. |
| 107 to 111 s | 9,900 tails of that home ended, and the front had 10,700. A tail's frame waits 3 s before the front says `Congested`. |
| From 111 s | The authority's replicas were full with the dark provider's readers. The home's replicas, which are hints, gained 4,500 connections. |
| Until 148 s | The front kept its connections, and received twice as much as before. Half the resumes took over 14 s. |

**Cause,** by reading, since clients' calls were not recorded. `Congested` sent every reader direct within 2 s, whatever the group's size. Turned away, they came back to the same front, and asked it for a snapshot and a gap each.

**Fix,** in both clients. Above 100,000 members a tail that is sent on stays open until its turn, and stays for good if a frame comes. One that does leave comes back to another replica.
The tests are the router's stories of tails that are sent on, and `a_large_groups_readers_who_are_sent_on_leave_evenly_within_a_minute`. They use a new event, so they were not seen to fail. The change of replica has `a_reader_whom_a_full_replica_has_sent_on_comes_back_to_another`, in Rust only.

**It was not reproduced small.** `crowded-home.toml` with a million members was played with both clients, on a machine so busy that every run was void. Side by side, the old one had 8 late visits and the new one 14, and the new one's tails lagged more: 21.6 s against 14.3 at p99.
With the generator 6 and 10 s late that shows nothing. But a link that is truly too narrow now sheds its readers more slowly, and that cost is not measured.

**The amplification of 5.4 is not from retries.** The authority took 12,000 requests a second before the outage, and 13,000 to 14,000 in it. That fits 250,000 tails' spot checks, which the figure counts as requests that no user made.
