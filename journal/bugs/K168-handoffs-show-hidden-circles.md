# K168: two requests around a handoff show something of hidden circles

**Outcome: the first is closed, since [no circle is compared](../decisions/erasing-former-copies.md). The second is [fixed](#the-fix).** The rest is as it was written before that.

**Open, and no fix was tried.** Found by a second reader, a model, among the promises: each had been written there as an exception. Shown on simulated time only.

| Who learns what | Cause | Why the fix that brought it stays |
|---|---|---|
| A former authority, that a circle which it held has been erased | `HasCommits` answers for each commit, and it can ask at any time. | Without the answer a rolled-back server [erases commits that only it has, or keeps purged text](K87-a-stopped-tenure-was-kept-for-good.md). |
| An owner who carries the end of a handoff, how many thousands of circles there are | Parcels have one size, but more seals take more of them: 3 beside 2,100 hidden circles, and 2 beside none. | Without them nobody serves the group while its two servers cannot talk (K68). |

**Left to try.** Always carrying as many parcels as the largest group needs. One answer for a whole question would not help the first, since the asker chooses the question.

**Tests.** The two expected failures in `crates/server/tests/known/hidden_circles.rs`.

## An attempt to refute the limit

By a model that did not write the argument.
**The parcels stand as a limit, and its test is kept.** Padding their number to a power of two would hide little and close nothing. For the first half, a former server's question names a run by a process, which is 8 random bytes.
Entries' salts are hashed from those, so it cannot name a later tenure's run, and so cannot count that tenure's commits.

## Open again

It is an open bug, and no limit. **No fix has been built, for lack of time.** The expected failure is in `crates/server/tests/server/private/weighing.rs`. Each seal has a signature of its own, which the target cannot derive.

| Design, by reading | Verdict |
|---|---|
| Carry the tenure's key, and let the target sign | It could then forge the source's statements, and have it blamed. |
| Carry only the signatures | More fit in a parcel, and the count still grows. |
| One signature over the root of all heads | Constant, and it would shorten K57's pause. But a seal's proof would show the number of streams unless padded, and it is a new stream format. |
| Send the seals encrypted before the release, and carry only their key | Constant, with no change for readers. The target must store them, the freeze must fix their time, and it must be allowed to last until they have crossed. Try this first. |

## The fix

The last design was built, as [deposits](../decisions/depositing-seals.md). The rounds showed two more things, which were found by reading:

- A target that had the remainder already needed one round fewer, which follows from what was written in the last moments.
- An owner who kept a parcel from before the release got `Done` for it if over 512 KiB had been written since, in any circle.

So there are now always three rounds: a summons, the remainder even if that is empty, and the seals or their key. The owner's first parcel says nothing, so it cannot be stale. No client or home had to change.
A target with no usable deposits still takes the seals 1,025 at a time, so that a release which 0.5.0 logged can be finished.

**Wrong turns.** The salt was first a hash of all heads. Four tests that compare two worlds byte for byte failed, rightly: the visible seal then differed with hidden circles.
And a deadline 300 s ahead left no second to spare, so a release must now follow its promise within 240 s.

**Cost.** One or two more rounds for a carrier. Past 1,024 streams each seal is signed twice, and 64 more bytes cross for it while writes wait, which lengthens [K57](K57-one-member-uses-up-the-disk.md)'s pause.
The freeze may last 3 s after each deposit, or enough circles would make every handoff fail. A seal's deadline shows how many seconds lay between the promise and the release. That, and how long the last round takes, are [K65](K65-time-shows-hidden-circles.md).

**Tests.** `crates/server/tests/server/private/carried_seals.rs`. The first replaces the expected failure, and compares sizes too. No case on real processes shows this bug: `limits/18` times a handoff, which is K65.
