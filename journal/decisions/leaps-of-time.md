# Leaps of time

Agreed time was the highest second that two clocks had ever shown. With all clocks a year ahead for eight
seconds, the released build purged 20 of 20 messages under a retention of an hour. This one keeps all 20
(real processes, with the wall clock shifted by a preloaded library).

Time now runs by the monotonic clock, and wall clocks only correct it. Across a restart of all replicas there
is no monotonic clock, and an outage looks exactly like a wrong clock. These were weighed on paper:

| After a stop | Verdict |
|---|---|
| Believe the clocks | A bad clock at boot purges everything. |
| Serve nothing until confirmed | Safe, but a long outage becomes a longer one. |
| **Believe up to 7 days; beyond, run on from the saved time** | Clocks that are wrong by less than that at boot are believed. |

Running on is safe for purges and unsafe for invites, and the clocks' claim is the reverse. So each uses its
own bound, and an invite that ends between the two is put off. Refusing it would be a final answer that may be false.

Things that a first design missed:

- What is written during the doubt is dated too early, and a confirmation would purge it at once. The span
  is kept, and retention counts from its end.
- An idle log has no entry to date its stop. Each replica saves the time in its index every hour.
- That save alone began the span up to an hour early. On real processes, 20 messages from before a 30-day outage
  outlived their retention. The entries' own times now count too.
- A restarted or emptied replica would believe a leap and pass it on. It follows no clock until it has heard
  both peers, or one that kept running.
- A follower sees only two clocks, so a fast one could pull time ahead. The leader sends the median.

The limits of 10 minutes and 7 days are judgements, not measurements.
