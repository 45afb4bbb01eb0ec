# K66: A home could hold, mute and reorder for longer than was promised

**Later: `submit` and `Writer` keep their order too.** A tail can look idle for 40 s, where that was 130. See [the last section](#checks-by-a-hash).

**Outcome: muting is a [stated limit](../../docs/promises.md#stated-limits), by price.** The pushed MAC below was weighed again, on paper. At 250,000 tails it is 50,000 digests a second, each over all of a reader's heads, and a timer for every idle reader, where an idle stream now costs nothing. The rest is as it was written before that.

**Reordering and holding are fixed. Muting is open, unless the reader writes.** Found by a model that read the journal and the manual.

## Fixed: reordering

A home that passed on the last entry of a request first had two writes committed in reverse, each with a receipt. An entry does not name the one before it, and anyone may submit it.

Both libraries now give a home an entry only once the one before has a verdict or is given up, so the home never holds two that can both get a receipt. A request that first went direct with several is cut to its
first when it turns to the home. Direct, and at a home that is the authority's own server, writes overlap as before. It needs nothing of the servers, so it holds with released ones.

| Option | Why not |
|---|---|
| A field in the entry that names the one before | A new format of entries takes a new wire version |
| The same, as an addition | The home can strip it |
| The same, inside the salt | It halves the salt that hides a purged message's author. Released authorities ignore it. And an entry could no longer be submitted again by itself, as the manual says to after `OutcomeUnknown`. |
| Send overlapping writes direct | Every user with two writes waiting would call an authority that is down |
| Check the receipts' order | It comes too late |

**Cost.** Through a home on another server one user commits one write in a round trip: in Rust to each stream, and in TypeScript to each group. Fifty at once took under 160 ms on a simulated link of 80 ms, and take 5.6 s.
Other users do not wait. Rust's `Writer` and both libraries' `submit` still send many at once, and promise no order against a home.

**Tests.** `a_home_cannot_reorder_a_users_writes`, which was the expected failure, and the last test in `crates/server/tests/server/delaying_homes.rs`. The last two in `writes.test.ts`. They were seen to fail without the fix.

## Fixed: holding a request

A home that only said "wait" held a write for 17 s of its 20, where release 0.2.0's test allowed 14.5. The grace that keeps a crowd from an authority that has just come back had been added after the probe, which stayed at 60 to 70% of the limit.

The probe now comes earlier by the grace, which is a fifth of the limit. So a request goes direct at 12 to 14 s, and has 6 s left where it had 2 or 3.
At first that also probed beside a page that took 13 s to arrive, which an existing test forbids. So a reply that has begun keeps the later probe, and has no grace after it.

**Cost.** An outage brings its one probe from each waiting client after 8 to 10 s, where that was 12 to 14. The simulated crowds keep within their bounds, also when the authority comes back after 15 s.

**Test.** `a_home_that_says_to_wait_leaves_a_request_time_to_go_direct`, in `delaying_homes.rs`, was the expected failure. The router's story and `routing.test.ts` have the stricter times.

A page of a session's gap is still held for 23 to 26 s. The same change was tried for it, and broke the test that an honest home may take 15 s over such a page without one call to the authority.
In one world the home is a liar. In the other the page waits its turn at an authority that is busy with a crowd's gaps. The home says "wait" in both, and the authority answers a probe in both.

## Fixed: muting the reader's own commit

Release 0.1.0's test of muting had the home hold back the reader's own message, and allowed 60 s. It had been loosened to 131 s. A receipt is a fresh word of the authority that costs nothing, and TypeScript used it already.
A Rust session now compares its tail with its receipts every 10 s, and makes a spot check if one is lacking twice. So such a home is left within 30 s.

`a_relay_that_holds_back_one_stream_is_left` now allows 31 s, and was seen to fail without the fix. Only a writer whose tail is over 10 s late makes more checks, and none once a check has gone unanswered.

## Open: muting a tail

A home that turns a tail's frames into `Idle` is noticed only by the next spot check, within 130 s. Release 0.1.0 noticed that very lie in 10.
The expected failure is `a_home_cannot_make_a_busy_stream_look_idle_for_long`, in `crates/server/tests/known/dishonest_homes.rs`.

Take two worlds: in one the stream is idle, and in the other the home holds its commits back. The home sends the same frames in both. So only a fresh word of the authority that covers the reader's streams tells them apart,
and noticing within some time takes one such word in that time. It can be done, and the question is its price. More frequent spot checks were tried, on simulated time:

| A check every | Noticed within | An idle user in 51 streams, a day | Signed answers a second for 100,000 tails, by arithmetic |
|---|---|---|---|
| 60 to 120 s, as now | 130 s | 4.2 MB | 1,100 |
| 15 to 30 s | 40 s | 15.7 MB | 4,400 |
| 5 to 10 s | 20 s | 50.7 MB | 13,300 |

Both make the expected failure pass, and both break the test that such a user costs under 5 MB a day. Neither restores 10 s, since the client allows an honest home that much lag. Neither was kept: in an outage each check waits in its home's
window ahead of users' own requests, and no run of that size could be made to show that the rush of joins still holds. **That is a choice of cost, and no proof.** An application can pay it with `spot_check_after`.

### Release 0.1.0 had no bound

It signed each idle stream's head every 3 s, at 307 MB a day for that user, and left a home once a stream's signed time had stood still for 10 s. Its page of promises gave no time. A home only had to pass those frames on slowly.
This was tried in that release's own test harness, on simulated time, with a home that passes on one signed time in every 6 s:

| The home has done so for | The next message comes after | The client notices |
|---|---|---|
| 60 s | 68 s | No |
| 600 s | 608 s | No |
| 3,600 s | 3,608 s | No |

So bringing its heartbeats back with that rule would not restore 10 s. The flaw is the rule's, which asks only that the time advance, and is no limit of heartbeats. Today's checks catch that home too: `a_home_that_passes_a_tail_on_at_a_quarter_of_its_speed_is_caught`.

### Delivery in ten seconds cannot be had beside the promises about outages

In one world the authority is down for 11 s, and an honest home says so. In the other it is up and has a commit, and the home says the same. The client hears the same in both until it calls someone else.
To have the commit within 10 s in the second, each client with an open tail must call someone else within 10 s in the first. At the authority, that is the crowd that homes are there to keep from one that is coming back.

This rules out only *delivery* in 10 s, past a home that claims an outage, while that protection is kept. Such a home has told the reader that the tail is not live.

### That argument does not cover the open bug

The tester of the homes' third fixes, a model, checked it on paper and built nothing. **Its verdict: sound for what it states, but it does not cover the open bug. K66 stays open as a choice of cost.**

- The open bug's lie is `Idle`, "all is well". An honest home does not say that in an outage, so a client can tell the two apart without calling the authority.
  "In about 10 s a tail is current, or says that it is not" is not ruled out.
- The table prices only more spot checks. This file used to ask for a fresh word for each stream, and one for each reader does.
- The authority could push down the trunk, every 5 s, a MAC of 16 bytes over a counter and a digest of that reader's heads, under a key agreed at a spot check.
  That takes no signature, about 0.4 MB a day before framing, and nothing that queues in an outage. It needs a new frame.
- A client that holds the counter to its monotonic clock since the last spot check would catch the slow replay that beat 0.1.0.
- The 10 s that an honest home may lag are the project's own grace. They make the bound about 15 s, well inside the expected failure's 50.

Not tried: that design, and a check whose answer is a digest of the heads. The latter would save most of the bytes in the table, and none of the signatures.

## An attempt to refute the limit

By a model that did not write the argument.
**It stands, as a price.** Any signed word that is newer shortens it, and each costs the authority work for every idle reader. Its test is kept, and now bounds the muting from both sides, 50 s and 131 s.

## The limits again

### Rust's `submit` and `Writer`: fixed

`submit` now seals its later entries to the tenure, as other writes do. If the seal does not open, as after a handoff, only the first gets a verdict, and the call sends the rest again.

A `Writer` promised no order even with honest servers, since its requests overlap. It now holds an author's entries while another request has one of theirs, and seals a request in which an author comes twice.
To give it the user's own queue would have been less code, but that allows 256 entries in a round trip for all authors together.

**Cost.** Through a `Writer`, one author gets 256 entries in a round trip, where they got 4,096. Over 256 of theirs in a row also hold up those behind. Each sealed request costs the authority one key agreement.

**Tests.** `nor_can_it_reorder_the_entries_of_a_submit_or_a_writer`, each of whose stories was seen to fail without its seal, and `a_submit_that_meets_a_handoff_has_a_verdict_for_each_entry`.

### Muting: open

**For lack of time.** Some bound must remain, since idle and muted look alike until the authority's next word. The pushed MAC above would make it about 15 s. It needs a new frame on the trunk and in both clients, and was not built.
The expected failure is `a_home_cannot_make_a_busy_stream_look_idle_for_long`. The test of the bound of 131 s stays.

## Checks by a hash

**Built, in both libraries.** The earlier try at a check every 15 to 30 s had two faults, and each is removed.

| Fault | Now |
|---|---|
| 15.7 MB a day for an idle user in 51 streams | A check names the hash of the heads that the reader holds. If those are current, the answer has no head. The test of 5 MB a day passes unchanged. |
| In an outage, checks wait ahead of users' requests | Only a tail that a home on another server calls live is checked so often. A home that claims an outage has told the application that the tail is not live. After one, each client draws its next time anew. |

So within 40 s a tail is current, or has said that it is not live. A home that also holds the check adds the time to go around it, as before.

**Cost.** Four times as many signed answers for such tails: by arithmetic 4,400 a second for 100,000, where there were 1,100. No large scenario was run with it. A check that is sent just as an outage begins waits in the home's window, and four times as many are.

**No design brings it to zero.** Idle and muted are the same bytes until the authority's next word. The pushed MAC would give about 15 s, and was not built.

**Tests.** `a_home_cannot_make_a_busy_stream_look_idle_for_long`, which was the expected failure, allows 43 s for delivery where it allowed 50. It replaces the test of 131 s. TypeScript's is in `verdicts.test.ts`.

The remaining 40 s have the expected failure `a_muted_tail_is_noticed_about_as_soon_as_a_frozen_one`, in `whole/stated_limits.rs`. It allows 20 s, which the pushed MAC would meet.

## Why it is a limit

Every design only changes the number. Between two words of the authority, an idle stream and a muted one are the same bytes, so a reader is wrong about it for as long as those words are apart, plus the lag that it allows an honest home.
The promise states that time, and no answer within it is false: each commit that is shown is true, and in order. An application can shorten it with `spot_check_after`. The pushed MAC would make 15 s cheaper, and is work on cost.

**A second reader, a model:** that holds only for *some* time. The 40 s are a price, which the pushed MAC would lower, so the bug stays open.

**Weighed once more for 0.7.0, and not built.** Spot checks are already a large part of what opening night asks of its authority, so three times as many are out. The pushed MAC is a frame for each reader every 5 s, on links that this night already fills. It can come later as a frame that a reader may skip, with no break.
