# K71: rules and tests that were loosened, ignored or missing

**Partly mended.** A model that read the journal and the tests collected these. No change here found a new fault in the product.

## Restored or added

| Was | Is |
|---|---|
| A fault marked `beyond_brief` excused every rule of the lab, a lost commit included | It excuses only late requests and that server's crashes. `a_fault_beyond_the_brief_excuses_no_loss` takes the place of a test that asserted the excuse. No shipped scenario marks a fault so. |
| `each_rule_is_needed` was ignored | It runs, in 24 s on a busy machine. |
| The four tests of `route_times.rs` were ignored | They run, in 12 s. They fail on a hang or on writes out of order, and only print their times. They passed 10 of 10 under load. |
| No lie touched a request of a copy that was over 12 kB | `a_target_serves_no_copy_whose_fragment_was_altered` flips a bit at 23 places of a fragment. The simulation's liars still leave fragments alone. |
| Nothing tested that only `Yes` answers the seals | `only_a_yes_to_the_seals_counts_as_an_activation`. It fails if any answer is taken. |
| Nothing tested that an order goes by the authority's time | `an_order_that_begins_a_handoff_expires_by_the_authoritys_time`. That mend was not undone to see it fail. |
| A third join, signed while the second is live, was said to have no test | It has one: `a_late_refusal_of_a_join_that_was_already_signed_anew_causes_no_third`. |
| The simulation's forks went to one idle user | She writes after half of them, and her client must still keep the false head. She did so 130 times in 80 seeds. |
| Its owners never left | A keeper leaves a circle of theirs, which the final check then reads as the other keeper: 507 times in 80 seeds. No group's owner leaves. |

## The strict form is an expected failure

| Loosened | Strict form |
|---|---|
| The simulation excuses a refusal that a source keeps from its successor | [K62](K62-a-source-leaves-commits-out.md) |
| It does not judge what a former authority signs for a member who was away | [K61](K61-a-former-authority-gives-receipts.md) |
| A home may hold a request for 17.2 s, where it was 14.5, and mute a tail for longer | [K66](K66-a-home-delays-and-reorders.md) |
| The simulation's liars leave fragments alone | `a_source_may_alter_a_fragment_of_a_request_with_no_seals`. A liar cannot yet tell from one fragment whether its request has seals. |

## Left as it is

These three are looser than in 0.2.0, and so are not "as strict". Each asserts what the manual now specifies, so the old figure would be no test of a right behaviour.

| Test | Why |
|---|---|
| A user makes up to two calls to an authority with no quorum, where it was none | They are the `Attest` by which a home learns that it is cut off. The test allows no other request. |
| TypeScript tries 15 times in an outage's first 20 s, where it was 12, and then twice as often | The test pins each time, and both libraries follow one backoff, by `vectors/routes.json`. |
| It has 16 requests under way for one user's writes, where it was 4 | That is the stated limit of both libraries, and the count is exact. |

These have no expected failure. Each is a test that nobody has written, or a choice of a harness, with no wrong behaviour of the product to assert. A test could only look for words in the source.

| Still open | Note |
|---|---|
| The simulation excuses text that a liar hands to the wrong user, and a trunk that a liar spoils for good | No honest server can prevent either. |
| The check from outside asks for no replies in pieces, and forges no frames of a trunk | Not added |
| The lab's relay resets connections itself | `a_server_leaves_no_open_connection_at_a_frozen_peer` tests the product's own reset. |
| The lab restarts users' deadlines after the loss of a whole server | Unchanged |
| `timing_channel` and `bytes_on_a_trunk` are ignored | They print figures and assert no bound. [K65](K65-time-shows-hidden-circles.md) has a test of the first's subject. |
| The run over real packets passes with `SKIPPED` where there are no network namespaces | To fail there would fail every build without those rights. |

## Changed by later mends

The handoff's tests were read by its tester, a model, and found as strict, but for one mutation in `Peers::frame`. The others were read by
[a second reader](../runs/changed-tests.md#every-change-since-030), a model, who found two that had been loosened, and restored them.
