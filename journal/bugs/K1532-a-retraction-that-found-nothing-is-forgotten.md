# K1532: a retraction that found nothing is forgotten

**Fixed.** Found by a tester, a model. It waited through an outage, and a loss took its text. A later backup brought the text back, but only a write that had landed could be due again.

An erasure with nothing to erase is now due after each loss. The tests are in `saved/lost_erasures.rs` and the page's `erasures.test.ts`.
