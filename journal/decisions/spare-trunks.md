# Spare trunks

**Problem.** In a quarter of opening night, the replica of the largest home that had the group's trunk sent up to 27 MB/s, and its fellows 2. At full size that is its whole link.
Nearly all of it was answers to returns, which the fronts fill in themselves.

| Option | Verdict |
|---|---|
| Fronts call the authority | Not built. Each would need connections to every authority, and to be let through firewalls. |
| A new call, by which any replica passes one request on | Not built. It would need its own pings, failover and outages, which a trunk has. |
| **A further trunk through each other replica, which follows no stream** | Chosen. It is the trunk that the group would have with another owner, so nothing on the wire changes, and a stream still crosses once. |

A read takes a spare that has four fewer under way. It has had its turn by the credit of the group's own trunk, and goes back to that if the spare is in any doubt.

Joins and writes are not spread. A restored authority must hear what the home has seen before it commits, and only the opening of the group's own trunk shows that.
After a handoff the spares are cold, and carry nothing for two seconds.

In simulated time each of three replicas carries over a sixth of a crowd's returns. It was not measured on real processes.
