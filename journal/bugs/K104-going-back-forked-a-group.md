# K104: the way back to 0.3.0 forked a group although nobody wrote

**Found by** the second tester of the core, a model, with their script 3.

**How it showed.** The changelog allowed going back "if nothing has been written". A stream had a retention period, so the new release committed an expiry by itself, and a reader
took it. Back on the backups, 0.3.0 signed another commit at that position. The member met two histories, or the group was stopped for good.

**Cause.** The condition was one that an operator can neither keep nor see. What forks a group is not a write, but a commit that someone outside has seen.

**Fix.** The changelog's words. The way back is open only while the new release has been cut off from everyone but its own replicas, in both directions, and there is none afterwards.
Not taken: holding retention back until a user has written. That would break the promise of erasure on a quiet server, and the first user's write would close the way unseen.

**Test.** None in the project, which does not have the earlier program. The tester's script follows the old words, and still fails. With a firewall as the new words ask, the same
script left a working group in 4 of 4 runs, two direct and two through a home.
