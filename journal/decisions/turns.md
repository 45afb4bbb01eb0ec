# Turns: a late entry never undoes a later one

**Problem.** An entry names no predecessor, so a relay can land it at any time until its deadline. Six bugs had that cause, or the fact that `SetProfile` bore
both name and home: K80, K198, K199, K218 and K219, and K20 needed the same table. Their mends were a marked salt, a five-minute memory of leaves, a resend of
every unanswered join after the next join and before a leave, three lists in the profile, a remembered name, and a search backwards through a circle.
Each left a case open, since only a deadline dated an entry, and a clock can be wrong by any amount.

**Design.** Each user has a count in each stream. An entry about their own place names it, and the fold demands equality. [The protocol](../../docs/spec/protocol.md#turns) has the rule.

| Question | Options | Chosen, and why |
|---|---|---|
| Where the turn goes | In new kinds of content; in an annex to every entry of format 3 | The annex. Programs that match on `Join { invite, proof, profile }` still compile, and predecessors and names need such a place too. It costs a message 1 byte. |
| Is the table hashed? | A fifth root; derived, like the makers of invites | Derived. Nobody may list it, so no reader needs a proof, and `Roots` and every opening keep their size. Importers and auditors fold from position 0, and so check it. |
| A row for each member? | Yes; only for those who have left or changed | The second: the turn is the row's count, plus 1 while they are a member. A million first joins add nothing. |
| How a member learns their turn | Guess 1; cache it from snapshots; a new ask; an entry that only asks | The last. |

**Wrong guesses.**

- *That admissions need not count*, since a member's join is refused anyway. But a `SetHome` from a non-member gets `NotMember`, which is not final. It would land after a later first join, and undo that join's home.
- *That a client may guess.* For the same reason a guess of 1 can come true later. A turn that the authority has told can only go stale, so the libraries ask first. Only a join guesses, and its guess of 0 is true only before the first admission.
- *That `home change` may skip a group whose roster has that home.* An unanswered change to another home may be on its way, and only a commit ends its turn.

A cache would save the question, but needs the same retry when it is stale, and a snapshot is just what a new home cannot get. A new ask needs a handler, a verifier in two languages and a rule for hidden circles, all of which an entry already has.

**Costs.** A leave, an acceptance and a change of name or home take two round trips and two log commands, where they took one. A first join is unchanged. A return takes two round trips, or three with circles, where it took one after five minutes.
A row stays for good for each user who has left. An entry's turn shows its readers that its author was there before their floor, though not when. Blinding it fails, because anyone can test for the 0 of a first join.

**Kept, against the plan.** `history/leaves.rs`, since a log of 0.4.0 must replay to the outcomes that it acknowledged. `JoinLog`, since a non-member cannot end a turn, so `home change` must still say that a join can arrive.
`home.lock`, since without it two changes of home on one device need a loop that reads the profile again, which is more code than the lock.

**Tests.** The fold's model counts turns one by one, where the fold keeps rows. `a_late_entry_about_the_users_own_place_never_undoes_a_later_one`, `writes_that_each_take_a_turn_land_in_their_order`, and the command line's `late_names.rs`.

## What a tester found

A model that wrote none of it tried turns on real processes. These held: returns by a link with one use and two circles, with clocks wrong by 100 s to 400 days, across handoffs and a crash; and the same refusals for a circle that was left, a hidden one and an absent one.
With four devices changing name and home at once, no call failed in 20. With eight, 1 in 40 ran out of corrections, and with sixteen 13 in 80. Each said so.

A request that commits nothing ends no turn, so three late entries can still surprise their author. Each had been reported as of unknown outcome. A test shows the first, and the others are by reading.

| Late | Lands after | To close it |
|---|---|---|
| `Leave` | A join that found the user a member | Every repeated join would have to commit. A `SetName` calls it off. |
| `Join` | A leave that was refused. For a circle, also a leave of the group and a return. | Strangers would need rows, or a circle's entry the group's turn too |
| `Accept` | A `Decline` and a new offer | A row for each user who has declined |
