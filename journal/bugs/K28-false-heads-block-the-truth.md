# K28: false heads kept a member from the true history

**Later: such a circle is read, unless it began within minutes of the handoff.** See [the last section](#the-creations-deadline).

**Outcome: the false removal is a [stated limit](../../docs/promises.md#stated-limits).** The rest is as it was written before that.

**The disputed circle is fixed, in both libraries. The false removal is open**, and no client can mend it. Found by the independent check.

## A circle that began after a handoff

A former authority's false heads of it have no seal to outrank them, so every snapshot of the group failed, also at the true authority. Dropping them would let the present authority erase a circle's past and call it new.

Now the heads are kept, and the circle is set aside. The search for a seal finds that there is none, and the snapshot is taken again without that circle, which it lists as `disputed`. Tails and spot checks leave it out. Its own reads and listings
fail, and the user can leave it. An authority gains nothing by this that a false removal did not give it. The dispute ends when the user has left, or has a floor above it.

It is not stored, so no format changes. Telling the user once by an error would then have failed every command, since each is a new run. So each run finds it out again, in a few more requests, and the command line warns. A first version also swallowed the
error of a false history in the group-wide stream that was given up in the same call, and kept a member with 32 false receipts from leaving.

**Tests.** `crates/server/tests/server/disputes.rs` and `disputes.test.ts`. The expected failure failed before the fix, and the other stories of a circle were seen to fail without it. `a_disputed_circle_with_no_seal_holds_up_nothing_once_it_is_left` demanded the failing snapshots, and has become part of the first.

## A false removal

The present authority has signed two pasts, and the member holds a head of each: A, and then B with a floor above A. Now it shows a history that has A and lacks B.

In one world A is what everyone else sees, and B was made up. In the other the member truly left and came back, B has messages with receipts that everyone else sees, and the authority now builds on A to take them back. The member has been sent the same bytes, since
the authority needs for B only a removal and a join that the member's key once signed. Taking A is right in the first world, and breaks "cannot take back a head" in the second. Only other members know which it is, and a client does not talk to them.

So the member still refuses both. Two things are new or newly shown:

- The refusal is `Forked`, with evidence against that authority, where it was `Lied` (`a_false_removal_leaves_evidence`).
- A handoff frees the member, since the seal outranks B (`a_handoff_frees_a_member_who_was_falsely_removed`).

The expected failure is `a_false_removal_does_not_make_a_member_refuse_the_true_past`.

## An attempt to refute the limit

By a model that did not write the argument.
**The false removal stands as a limit.** Both pasts are signed by the present tenure, and the member has no third word on which one others see. Asking a home would show it the stream's heads.
Its test had come to accept any error, and its second was in fact the server's own stop. It now requires the evidence each time.

## The limits again

**Two pasts from the present authority: impossible,** by the argument above.

**A disputed circle: open.** The member needs the former tenure's own word that the circle was not handed on. Three ways were worked through, and none was built.

| Design | What stands in its way |
|---|---|
| The group-wide seal signs a root of the circles | A proof of absence shows about how many there are, unless it is a zero-knowledge set. The ids of erased circles would be kept for good. |
| The circle's `Create` has a deadline over 300 s after the seal's time, so that tenure cannot have committed it | It needs only the two entries, and would settle most cases. It says nothing of a circle made in the five minutes after the handoff. |
| A `Create` names its tenure, and no other takes it | Exact. But one that meets a handoff must be signed anew, and so gets another id than the one that its caller has, and has signed offers for. |

The expected failure is `a_member_comes_to_read_a_circle_of_which_a_former_authority_showed_false_heads`.

## The creation's deadline

**The second design is built, in both libraries.** Asked for a seal that a marked circle lacks, the authority shows the stripped `Create`, as any of that circle's warrants does. The circle's id covers its deadline,
and the former tenure has signed one for its group-wide seal. If the one is over 300 s past the other, that tenure cannot have had the circle. Its heads are given up, and the user is told once. The present authority can alter neither entry.

A wrong first idea was to go by the dates of the false statements, which needs no entry from below a floor. A liar dates those as it likes.

**Cost.** One more small request in such a search. After a handoff, a member of a later circle can have its founder's key and date without waiting for a purge to bring them.
One server that is both an honest tenure's source and its target could date a circle ahead of its group, and later have that tenure blamed for it, if the tenure ends before its time has reached that date. That was not tried.

**Tests.** `a_member_comes_to_read_a_circle_of_which_a_former_authority_showed_false_heads`, which was the expected failure, two in `disputes.test.ts` on either side of the 300 s, and the vector `seal entry: another stream's creation`.
The stories of a lasting dispute now begin 20 s after the handoff, where they began after 600.

**Open: until three minutes after the seal's deadline.** Entries are signed to last 120 s, so such a creation is one that either tenure could have committed. In one world the former did, and its successor erased that and committed the entry again.
In the other the former's heads are false. The member gets the same bytes, so the built rule fails here, and so does any other rule of a reader's. The two other designs change what servers sign:

- If no successor takes such a creation, the second world has no circle at all. The member still cannot read it, and now nobody else can.
- A seal over the set of circles would do. But its proofs must hide the set's size, which takes a path of keys for each circle, made during the freeze and kept for good, against the promise of erasure. It was not built.

The expected failure is `a_member_comes_to_read_such_a_circle_that_began_just_after_the_handoff`.

## A creation names its tenure

**Fixed for every circle from format 4 on.** The libraries sign the present tenure's number into a circle's `Create`, and the fold takes it in no other. So a creation that a former authority passes on begins nothing, and one that names a later tenure proves the former's heads false. The rule of dates is deleted, which ends [K1311](K1311-a-circle-dated-ahead-frames-a-tenure.md).

| Where the tenure is signed | Outcome |
|---|---|
| Outside the circle's id, so that the id outlasts a handoff | Not built. A founder could then sign the same circle for a later tenure, and with a lying successor frame the honest one. |
| **Under the id** | Chosen. A creation that meets a handoff is signed again and gets another id. `create_circle` gives the id only afterwards, and an outbox already follows a circle whose id changes. |

A tenure that begins with a loss also takes a creation that names an earlier one, so that a lost circle keeps its id. I had missed that, and a test of the outbox caught it. The proof needs only that no earlier tenure takes it.

**Costs.** A program that signs a creation ahead can get `StaleChain`. An older circle, or one whose creation names no tenure, can only be called disputed, also where its date used to settle that.

**Tests.** Three in `whole/disputes.rs`, which replace the expected failure and the test of dates, and two in `disputes.test.ts`. The stories of a lasting dispute now use a creation that names no tenure.
