# K2723: the lab's writers ran into their quota

**Fixed.** A tester, which was a model, found two false alarms (`gates7`): a rightful `OverQuota` was timed as endless, and the entry that the library then withdrew was sent again and counted as a refusal of a member.

**Cause.** The lab's busiest authors stand for many writers, and kept the default quota.

**Fix.** Its servers have a quota that no scenario reaches. No gate has changed. So the lab no longer exercises quotas, which the server's tests do.

**Test.** None. The tester's runs with raised quotas showed neither alarm.
