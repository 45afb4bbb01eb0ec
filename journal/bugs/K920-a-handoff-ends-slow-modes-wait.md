# K920: a handoff ends slow mode's wait

**Fixed.** Found by the tester of members' rights, a model, on real processes of 0.5.0.

**Steps.** Set `--slow 1h`. A member posts and retracts. Hand the group to another server. The member's next post was saved at once.

**Cause.** The target works the waits out from the slots, and a withheld one does not show its author.

**Fix.** After the bulk of the copy the source sends the waits that are running, and the target keeps the later of each and its own. It takes none that began after the stream's last commit.
Sending them in the freeze was rejected: writers wait then, and a promise covers only a small remainder.

**Cost.** One request for each 4,096 waits, before the freeze. The target learns who wrote a withheld post, if their wait is still running.

**Left.** A post that is made and retracted in the handoff's last seconds, before it was copied, is not counted. Nor, after a rescue, is one that the standby never had whole. Each allows one early post.

**Test.** `the_wait_after_a_retracted_message_outlasts_a_handoff` in `whole/doors.rs`.
