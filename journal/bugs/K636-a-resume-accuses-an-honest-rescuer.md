# K636: a resume accuses an honest server after a rescue

**Closed.** An open listed its streams once, but took its heads anew after a loss, so it held the authority to a head for which it had asked no proof. It now lists them for each try. The test is "a resume that waits through a loss".

Found by the rule `noLiesOrCrashes` in `checks/`, on real processes at `26ed861e`, in TypeScript. It was seen once and not traced, so it has no expected failure.

A process started from its store during a rescue that [was interrupted](K635-an-interrupted-rescue-waits.md), and so used two loss numbers. Its resume and its outbox both waited.
Once the group was served, the resume failed, and said that two replicas had failed the check `Fork`, in `continuation`. A second resume worked, and delivered the true history.
