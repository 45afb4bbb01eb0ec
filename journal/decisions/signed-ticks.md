# Ticks, and the time of a witness

## The problem

Three disks that go back to one moment equal a power cut at that moment ([K6](../bugs/K6-copies-passed-for-the-disks.md)), and three clocks that start ahead equal an outage
([K67](../bugs/K67-two-faults-lose-commits-silently.md)). The server lost commits in the first case and purged early in the second, with no sign. Only someone outside can know better, and it [polls its witnesses](stapled-vouches.md) anyway.

## Disks

The first log commits a tick every 10 s, and witnesses keep the last one, signed. A tick that bears the server's signature and is not in its log shows a loss.

| Option | Why not |
|---|---|
| A count of commits | It would show witnesses how busy the hidden circles are. |
| A signed time, which shows a loss if it falls between the last time before a cold start and that start | It needs the log to note cold starts, and misses a restart within the second of the last tick, or on a slow clock. A run that each leader draws, with a count, needs no clock and nothing of the log. |
| The witness keeps one tick | The restarted server's first tick would replace the proof, and one lost answer would lose it. It keeps three runs. |
| The witness keeps them in memory | The server calls any of its replicas after a start, and the two may have lost power together. |
| The witness commits each | One command in 10 s saves all servers'. |

A copy of a server has its key. Had a trial of a backup signed ticks, the original would have held all its groups on meeting them. So a server ticks only while it serves, and sends a witness none until that one has answered.

After a hold, ticks from before it show nothing, or each witness that came back late would hold the reopened groups again.

The questions after a cold start were one call for each group, home and replica. They are now one for each witness and replica, and one more for each group that its vouch lacks.

## Clocks

A leap of over 10 minutes after a stop of all replicas is an *outage*. The time follows it, but earlier messages do not age by it until a witness's time or the operator agrees. It replaces the narrower rule for a leap
that the third clock disputes, and the one by which three clocks were believed at any distance after a restore.

| Option | Why not |
|---|---|
| Call the time unconfirmed, as for a longer leap | That puts off invites and refuses handoffs. A server with no witness would need its operator after every night that it is off. |
| Keep every outage, or add the oldest to the next | Such a server would never purge. The last 16 count. |
| Take any gap between two commands for one | An idle log would have to commit all the time. |

## Cost

A server with witnesses commits twice in 10 s when idle, once as an authority and once as a witness. With no witness, purges are late by the outage. An idle log saves its time hourly, so even a short stop can count for up to an hour.
