# K924: renewals of a group with many circles kill its standby

**Open.** Found by the tester of the fixes for plain use, a model. Both servers have 512 MiB and default quotas. 56 members make 124 circles each, and the owner names a standby.
Five to eight `handoff --renew` in a row then kill one to three of the standby's replicas. With no standby, 30 pass.

**Cause, by reading.** [K705](K705-renewals-filled-the-memory.md) counts only what a tenure commits itself. A standby makes a new version of every stream for each cut too, and holds the cut's runs in its backlog, but counts only their bytes.
To count each imported stream's version would be the same fix. It has not been tried, since it also makes a handoff's target wait for checkpoints.
