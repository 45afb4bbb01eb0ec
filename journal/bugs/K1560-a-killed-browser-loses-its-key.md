# K1560: a browser that is killed after a first join loses its key

**Fixed.** Found by a tester, a model. The user came back as a stranger, with a spent link.

**Cause.** Keys were in `localStorage`, which Chromium writes up to 5 s late.

**Fix.** Keys, and the list of groups, go to IndexedDB with strict durability before they are used. `localStorage` keeps a copy, for reads that cannot wait and for its event in other tabs. The transaction also keeps two first tabs from making two users.

**Test.** `a browser that had written nothing of localStorage keeps its key and its groups`, in `web/test/storage.test.ts`.
