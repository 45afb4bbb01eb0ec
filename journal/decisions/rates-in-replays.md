# Who may refuse a commit by a rate

No root covers the counts of rates, and every replay enforced them. K703 and K900 showed two ways in which honest servers count differently, and each left a group with no copy for good.

| Option | Outcome |
|---|---|
| Put the counts under a root | Not built. A withheld slot hides its author, so no replay could check them. |
| Only make the authority count as a replay does | Needed, and done. It frees no history that exists. |
| No replay counts | Not built. A handoff would forget every rate, and `audit` would check none. |
| A copy counts and never refuses. An audit refuses. | Chosen |

A commit that is over a copy's count begins a period there. If it were dropped from the count, a rescued standby could later take a post that an auditor refuses.

An auditor cannot tell which release made a commit. 0.5.0 may have begun a moderator's day with any purge of recent slots that came while none was running.
From such a purge until the moderator rests for a day, one of the auditor's days may span two of the authority's, so it allows 2,048 positions. The authority still allows 1,024.

**Cost.** A target takes a history in which a dishonest source ignored a rate. An audit still shows that, except for the factor of two above.
