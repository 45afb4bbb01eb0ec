# K63: Readers took a history that no fold would make

**Later: [a demotion that a reader has seen is saved](#across-a-restart).** [Another section](#the-limits-again) has the parts that remain, and [the next](#what-only-a-whole-reading-finds) their arguments.

**Outcome: closed by [warrants](../decisions/warrants.md).** The four expected failures pass. A right that was taken back unseen, a circle's succession and old creations are each a [stated limit](../../docs/promises.md#stated-limits). The rest is as it was written before that.

**Partly fixed, in both libraries.** Found by a model that read the journal and the manual.

The authority withheld a message behind a `Purge` that a stranger had signed, showed one entry twice, or raised a floor to a commit that was not the member's join. Readers checked each slot's link and
signature, and nothing that takes two commits, or a commit and the state, to see. All that is new uses calls and data that release 0.3.0 gives.

| The lie | Now refused |
|---|---|
| A raised floor | A page's commit at `joined` must admit the reader, and one at a lower floor must turn full history on. If a floor cuts a read, a walk, an export or a resume short and no page has the admission, it is read. |
| An entry twice | In one page or frame, and among the last 4,096 that a `Group` has seen, in any order |
| A purge, an expiry, or any other entry without the right | By whoever has read the stream from position 0 with no gap, in pages and then in the tail. `Hindsight` folds the roles and the retention as it goes. |
| An expiry that no retention called for | In a tail, always. In pages, if the settings of its time are the head's, or if the reader has read with no gap from it to those, to the `Set` before it, or to an expiry by another retention. |
| A floor at the true join, where the policy was `Full` | If the reader has read with no gap from the join to the next `Set` of the policy, or to the head's settings |
| A circle's `settings.seal` | If any commit of a page is of the wrong tenure for it |

A first idea was to refuse every repeat. But a target takes a copy without looking for them, so a dishonest source could have made an honest server's pages unreadable for good. Only the last tenure's commits are compared.

The rows on expiries and on the true join are owed to a second reader: the tester of the clients' second fixes, a model. The first argument had called both impossible, and had overlooked that each commit shows the hash of its settings.
A `Set` of the policy changes that hash only if it changes the policy, which tells the one before.

| Option | Why not |
|---|---|
| Hold every expiry to the head's retention | An honest one may be older than a change of it. |
| Hold it to the reader's clock, or demand that old messages are gone | Dates may be early after an outage, and retention then counts from later. The checks use no time at all. |
| Take the hash before a page from its opening | Where the first slot changes it, nothing proves it. A home could have an honest authority's next page refused. |
| Remember what is said of each hash, for all tenures | A former authority's lie would be held against its successor. |

A target folds every commit of a copy again, so no source can leave it a history that fails these checks.

## What remains

**A purge, for a reader with a floor.** In one world the owner made M a moderator before the reader joined, and M purges a message and leaves. In the other M is the authority's puppet and was never
promoted. The two differ only in commits below the floor, and in hashes of rosters that nobody is shown. The reader gets the same entries and the same roster in both, and must accept the first.
A new call for the owner's signed `SetRole` would not help, since a liar poses as a server of 0.3.0, which has none. It takes a new wire version, in which a purge carries its signer's right.

So the signer's row is not looked up either. That would catch a puppet who is not listed and has not left, at the price of two requests from every open tail at each moderator's first purge, and of a search through all later history
for an honest moderator's departure. The liar then adds one `Leave`.

**A purge, for a reader without a floor who reads only a part.** The lie can be told, but only by reading everything back to the signer's promotion, which may be millions of commits before a first screen. That is what `audit` does.

**An expiry before the first `Set` of the retention that a reader with a floor can see.** In one world that retention was set below the floor, and M ends it. In the other there was none, and the puppet M signs the same `Set`.
The authority picks the hashes, so the reader gets the same bytes.

**An expiry or a floor, for a reader of one old page.** The lie can be told, by reading on to the head's settings. Any member may change those with each commit, through an application key, so that has no bound. It is not done, and a liar could add the puppet's `Set`.

**A repeat** that is over 4,096 commits from the first, in another run, or in an ended tenure. Catching all means keeping five minutes of a stream's entries, 600,000 at 2,000 a second, and reading as many before any page.

**A floor** at the member's true join, where the policy was `Full` then and is not now, if the authority also signs the hashes that `SinceJoin` would have given. Above the floor that is an honest group whose
moderator set the policy that it already had. In a circle, a floor at a puppet's `Add`, which looks like a return by a moderator of release 0.1.0.
A row's `floor` is also still the authority's word as long as it cuts nothing short.

**A circle's seal, for a newcomer.** A circle that was sealed and one that began after the handoff look the same to someone who holds none of its heads, once the authority has built its commits anew in its own tenure. The `Create` names no tenure, and the
authority chooses the times. So sending 250 seals with each join would prove only what a liar need not claim.

## Tests

`crates/server/tests/server/false_histories.rs`, `false-histories.test.ts`, and 25 shared cases in `vectors/answers.json`, of which 7 are honest histories near the line. Expiries and policies have 13 more, 6 of them honest. The three expected failures failed before the fix, and the tests of the checks across
answers were seen to fail with those taken out. The expected failures are now `a_purge_that_a_stranger_signed_withholds_nothing_from_a_reader_with_a_floor` and `..._from_one_screen`, the latter also in TypeScript. Two more show the reader of one old page: `a_false_expiry_withholds_nothing_...` and `a_false_floor_cuts_no_page_short_...`.

**Cost.** One more read for a stream in each run, when a floor first cuts a request short and the join is not in its page. Up to 4,096 remembered entries for each `Group`, about 1 MB, and as much for the ends of pages. Each commit holds 32 more bytes.

## An attempt to refute the limit

By a model that did not write the argument.
**The three rows are true, and their vectors are kept, but they were not all that is left.** A right that is given *later* also passes as a floor's warrant: [K331](K331-a-later-policy-warrants-a-floor.md).
The heir's row is wide. In a circle it lets an authority that is willing to name a puppet do all that warrants forbid, to a reader who does not start at position 0.
An heir's warrant could bring their admission, which a moderator signed. The puppet would then have to be someone who was once let in. That narrows it and does not close it, and was not built.

## The limits again

A reader of the journal, a model, listed these as prices that had been called limits.

### A puppet as heir: fixed

An heir's warrant now has its *grounds*: the offer or the invite and join that let them in, and an owner's `Leave`, or the group-wide entry that put that owner out, with its own warrant.
[The decision](../decisions/grounds-of-a-succession.md) has the options and the cost.

Tests: ten `heir:` cases in `vectors/answers.json`, `an_heirs_warrant_shows_why_they_own_the_circle_after_restarts_and_a_handoff`, and `no_copy_is_kept_with_an_heir_whose_predecessor_is_still_in_the_group`.
The last two were seen to fail without the fix, and TypeScript's former verifier takes `heir: a puppet, with no grounds`. On real processes, the purge of an heir under 0.5.0 was read after the upgrade, a restart and a handoff.

**What no design closes.** The owner has truly gone and named nobody, and A and B both joined by her link. In one world A's join came first. In the other the authority held it back, or removed A, as it may. Members have signed the same entries in both,
so the authority picks the heir among those who were let in. Only an end to automatic succession would stop that.

### A right that was taken back: impossible below a floor, open above it

Below the floor: in one world M was never demoted, and in the other the demotion lies below the reader's floor, and the authority keeps M's row as it was. Every entry that the reader may be shown exists in both. Only a fresh signature by the owner
could tell them apart, so moderators would lose their rights whenever she is away. The same goes for an owner who once left and came back: their old going still serves as a ground.

Above the floor, a reader who skips holds a head that covers the demotion, and does not look. **Open, for lack of time.** Nothing was built. Two designs were worked through:

| Design | What stands in its way |
|---|---|
| Count changes of rights in each header, as purges are, so that no skip can pass one | A new format of streams. A first screen also needs all such commits back to its floor. |
| With each purge, the signer's row under that commit's roots | The server keeps no old rosters. A liar signs a false root, which is evidence only for an auditor. |

The expected failure is `a_deposed_moderators_purge_withholds_nothing_from_a_reader_who_skips`.

### An entry twice, far apart: open

**For lack of time.** A handoff's target [now refuses it](K62-a-source-leaves-commits-out.md#the-limits-again), and readers do not. A reader who keeps every entry until its deadline needs 20 MB for a stream at 2,000 commits a second, and
has no bound against an authority that lets its time stand still. A new run would first have to read five minutes back. A number in each message that rises for its device would need only a row for each recent author, and a new format of entries.
The expected failure is `an_entry_that_stands_twice_is_a_lie_also_to_a_reader_who_restarts_between`.

## What only a whole reading finds

### An entry twice: fixed for audits

The manual left far repeats to an audit, and an audit missed them too: it had only the readers' last 4,096. It now keeps each entry for 300 s of the stream's time, across tenures, which is exact.
That takes about 200 bytes for each commit of the stream's busiest five minutes, by arithmetic. The test is `an_audit_finds_an_entry_that_stands_twice_however_far_apart`, which failed first.

### An entry twice, for other readers: open, after an attempt

TypeScript's reader was made to forget no entry that could still land. It then caught a repeat after 600,000 commits, which is five minutes of the rush that the product is built for. It took 241 MB, where it takes 1.2, and was not kept.

Shorter hashes would cut that, and leave the fault. A reader cannot tell a member's entry from one by a key that the authority has made, and the authority can let its time stand still. So it chooses how many lie between the two.
To know whether one of N entries has come before takes memory in proportion to N, or reading them all again. A reader with a bound is therefore passed, and one without can be made to run out of memory.
A number that rises for each author fails alike, by made-up authors. Saving the last 4,096 across restarts would pass the expected failure, and cost the liar under a megabyte of filler.

### A right that was taken back, above the floor: no fix for a reader who skips

In one world the commit at P demotes M. In the other it is a stranger's join. A reader who skips P gets a hash for it, which tells nothing about either, and every entry that it is sent exists in both.
Whatever else a format could add about P, be it a count of demotions or M's row under a root, is computed by the authority, which gives the second world's value in the first. That disposes of both designs above:
each only makes a reader of P refuse the history, as one who reads on from P to the purge does already.

Only P's own bytes tell, and the reader does not know which commit P is. So it must read everything since the promotion, and is then no reader who skips. A fresh signature by the owner is the other way, as below a floor.

A reader who did read P, and has since skipped or restarted, could remember it and read that stretch. That part is possible, and was not built.

### The going of an earlier owner

A lead asked that an heir's warrant show the going of the latest owner in it. The liar chooses what is in it, and leaves the later owners out, unless only they have let its heir in.
And an honest warrant could fail: if A passes the circle to B, gets it back and leaves, the latest title is B's, who has not gone. Entries sign no position, so no order of them proves who was last. Nothing was changed.

## A second reading of that

By the tester of the handoff's fourth fixes, a model, from reading. Nothing was built.

**An entry twice: refuted, it is a price.** The bound on memory holds for a reader who gets no help. The authority could keep a tree of the live entries' hashes, and prove each new one absent from it.
The reader then keeps one root, and computes the next from the proof, so it trusts nothing. By arithmetic that is about 640 bytes for each commit among 600,000, and a new kind of frame.
A reader with a disk could also keep the hashes there.

**A demotion, for a reader who skips: holds for formats of hashes and signatures.** It is stated too widely: a succinct proof of the fold is computed by the authority too, and cannot be false.
That is a price, far past this product's. The reader who did read P is open, as the text says.

**Heirs:** not refuted.

## Across a restart

**Fixed,** in both libraries. A saved state has, for each stream, the end of the reader's last run and up to 64 who lost their role in it, the demoted first. All 4,096 would add 128 KB to each save in a large group, nearly all for plain members who left.
The tests are `a_reader_who_has_seen_a_demotion_knows_it_after_a_restart`, and its like in `false-histories.test.ts`.

A gap still ends what is known, since it may hold a new promotion. A reader who reads the gap to find out is no reader who skips.
To have the warrant show the *latest* promotion, and compare its deadline with the demotion's time, was weighed on paper. It cannot tell the two apart within 300 s, and readers of messages never see a demotion. It was not built.

## What is a limit, and what stays open

A further reader, a model, tried a chain of the owner's grants, rights with a term, and a class on each slot. None helps a reader who skips the demotion, so for formats of hashes and signatures that is a [stated limit](../../docs/promises.md#liars).

Two prices stay open, each with an expected failure in `whole/false_histories.rs`: an entry that stands twice, far apart, and a reader who has read the demotion and then met a gap.
