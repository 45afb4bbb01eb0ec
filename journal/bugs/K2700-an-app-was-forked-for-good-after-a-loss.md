# K2700: an app was forked for good after a loss

**Fixed.** A tester, which was a model, found it (`record7/04`). A server went back, others wrote, and the group was reopened. A TypeScript app with a store was told `Lost`, and then `Forked` at every start.

**Cause.** A merge set the stored heads aside under the numbering that the process had just learnt. A lost head so got the position of a true commit, seemed to have survived, and bound the client.

**Fix.** Stored heads are placed by the numberings that were stored with them, as Rust already did.

**Test.** `a stored head is placed by the jumps that were stored with it`, in `shared-stores.test.ts`. It tests the placing alone; only the case plays the whole story.
