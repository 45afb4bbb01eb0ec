# K1531: a lost retraction waits until its group is opened

**Fixed.** Found by a tester, a model. The inbox follows a copy of each group, so the group itself never heard of the loss. Over HTTP/1.1, or in a hidden tab, the page followed no other group at all.

The inbox now hands a loss on. The page asks the groups that its inbox leaves out once a minute, and at once when the one on screen has a loss. The tests are in `saved/lost_erasures.rs`, `repeats.test.ts` and the page's `erasures.test.ts`.
