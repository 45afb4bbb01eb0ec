# A cut is timed by its standby

A standby knew only its source's date for its last cut, and compared that with its own time. That gave a [false lag](../bugs/K734-a-stalled-standby-shows-no-lag.md), and a rescue that [purged early or set the time back](../bugs/K742-a-rescue-goes-by-the-standbys-clocks.md).

The standby now keeps two readings of its own clock, between which the cut was taken. The source asks for the first just before it takes the cut, and sends it back. The second is the arrival.
The lag goes by the first, so it is never too short. The age of messages goes by the second, so none is purged early.

These were weighed on paper:

| Option | Why not |
|---|---|
| The larger of the two ages, by the date and by the arrival | A cut that is seconds on its way from a source that is ahead would show no lag. A test now has that case. |
| Measure the difference of the clocks once for each feed | Either time can leap or slow down while a feed runs. |
| Send that difference in a request of its own | A source that dies between the request and the cut leaves a pair that does not match. |
| Time every cut | The readings are whole seconds, so the lag would twitch at a hidden circle's write. Only cuts that the timer or the group-wide stream cause are timed. |
| Refuse a standby whose clocks differ, as a handoff does | A wrong clock would cost the group its copy. |
| Let a standby take commits that are 7 days ahead, in place of 2 hours | A hostile source could then age the whole copy by 7 days, and have the rescue purge by that. A source so far ahead fails `status`, and its lag is true. |

The stored cut was an `Option` of its date. It is now an enum whose first two variants have the same bytes, so no checkpoint needs converting.
