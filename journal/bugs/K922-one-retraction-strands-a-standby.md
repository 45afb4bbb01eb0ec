# K922: one retraction during an outage strands a standby

**Fixed.** Found by the tester of the record, a model, on real processes of 0.5.0.

**Steps.** A standby with disks of 400 MiB holds a group of 200 MB. Stop it. Send a message, and then 1.2 MB a second for 10 s. Retract that message and an old one, and start the standby.
It began a second copy, filled its disks, and two minutes later was still behind, with the old text. Without the first retraction it caught up in seconds.

**Cause.** No cut was folded while a withheld slot lacked its purge, so the backlog passed its 8 MiB.

**Fix.** [It folds such cuts](../decisions/a-standby-may-owe-purges.md), which also has the options and what is left.

**Cost.** A rescue in the middle of a catch-up shows those texts as missing, and lacks the purge's own commit.

**Test.** `it_catches_up_with_no_second_copy_and_can_rescue_on_the_way` in `saved/lagging_standbys.rs`.

## Was a promise taken back?

The manual of 0.5.0 said that a rescue goes on from a state that the group has had. This fix added "but may lack texts that were purged later, or that a lying authority never sent". Neither can be taken out again.

- **Purged later.** The source must erase the text within 35 s, whether or not its standby is there. A standby that was away can then have the later commits without that text, or none of them.
- **Never sent.** The old words never held against a liar. A standby hears only its source. One that wants a message gone feeds it a history without that commit, in which all other entries are signed and in order, and that is what an honest source
  sends if the message was never written. The standby must take it in the second world, so it does in the first. A withheld slot gives the liar nothing more, and is listed in public.
