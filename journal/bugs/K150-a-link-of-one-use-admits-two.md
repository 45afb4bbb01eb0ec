# K150: a link of one use admits two people

**Fixed.** Found by the tester of the clients, a model, on real processes, with a control that passed. Release 0.3.0 has it too.

**How it showed.** A member used a link of `--with C --uses 1` to enter the circle. A stranger then joined the group by it.

**Cause.** Each stream counts its own invite, and a join that is refused as `AlreadyMember` spends nothing. The same held between two circles, and for a user who is banned from one stream.

**Fix.** When a request admits a user anywhere, the authority takes a use of each other invite in it whose stream has them as a member or has banned them (`machine/src/links.rs`).
It keeps that among its refusals until the invite expires, so checkpoints and handoffs carry it with no new format. The fold and the wire are unchanged, and commands that 0.3.0 logged replay without it.

| Option | Why not |
|---|---|
| Commit the spent use in the group | It shows that the member has entered a hidden circle, and verifiers of 0.3.0 would refuse the commit. |
| Refuse a stranger whose invite to the circle is gone | They can cut that invite out of the link. |
| Refuse `--uses` beside `--with` | It breaks a documented use. |

**Test.** `whoever_a_link_admits_to_any_of_its_streams_spends_one_of_its_uses` in the command line's `members.rs`, with repeats, a ban and a handoff.

**Cost.** `invite list` shows a stream's own count, so it can list a spent link as live. While a group's refusals are flooded, such a request gets `Busy`.
An authority of 0.3.0 does not enforce these uses. Holders who cut a link apart together can still use each invite as often as it says.

## Cut apart

**Fixed** for links made from 0.6.0 on. The case `limits/20` cut a link of one use into its three invites, and each admitted someone else. [Its invites are now tied](../decisions/tied-invites.md), and share one count of people.
The test is `a_link_that_is_cut_apart_admits_one_person_for_each_use_also_after_a_handoff_or_a_rescue` in `whole/doors.rs`, with a shorter one in TypeScript's `moderation.test.ts`.
