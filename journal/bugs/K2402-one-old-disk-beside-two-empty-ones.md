# K2402: one old disk was served beside two empty ones

**Fixed.** Found by the tester of the operator's tools (`operator7/01`), a model.

**How it showed.** A snapshot from when one replica was voted out came up beside two empty disks, with no question and no hold.

**Cause.** The snapshot named two voters, and one disk of two is enough.

**Fix.** Unless a voter has run on, the disks are also judged against every planned voter that has ever voted (`gate::widest`). Once a voter's disk is in doubt, the start waits for those, so that the verdict does not depend on who is quick.

**Test.** `voting_out::an_old_disk_of_one_of_the_last_two_voters_is_a_loss_beside_two_empty_ones`.

**Cost.** If one of three is down, and the other two start together with one on an empty disk, they wait for the third. If that is lost too, `confirm loss` declares a loss although there may be none.
