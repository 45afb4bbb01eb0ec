# K32: a founding that lost its link left a group whose id nobody had

**Fixed.** What remained was a stated limit for a time: see [the last section](#the-limit-is-closed).

**Found by** the tester of the field cases, a model (the tester's script `field/3`).

**How it showed.** `group create` exited 3 or 7 after the server had founded the group. The id was nowhere, a repeat founded a second group, and the first stayed for good.

**Cause.** `Client::found` drew the charter's salt itself, and dropped the charter and the group on any failure.

**Fix.** A server already answers a repeated charter with the same group. So the command line saves the charter before it is sent, saves the group as soon as it
has an id, and repeats with the same charter. A `Client` keeps the charter of a failed or cancelled `found` for the next one with that server and name. The steps are public,
for applications that must outlast a restart. A first commit that is refused because an earlier try made it counts as done. The TypeScript client founds no groups.

**Tests.** `a_founding_that_is_repeated_finishes_the_same_group` in `crates/client/tests/client/unanswered.rs`, and `crates/guildhall/tests/cli/unanswered.rs`.

**Cost.** One more file is written and removed for each `group create`. A founding that nobody repeats still leaves an empty group on the server.

The library's test was seen to fail without the fix.

**Script.** `field/3` shows the limit, so it still exits 1, and its control passes. It wants the id after the failed command. Its cut is meant to follow the founding's answer, but comes before it, when no client can know
the id: that is a hash over a key which the server draws. A copy that cuts 0.4 s later passes. So does one that keeps the cut, repeats the command, and requires that the server has one group, which works.
Both copies fail on 0.3.0, and their controls pass.

## What remains

A founding whose answer is lost, and which nobody repeats, leaves an empty group for good. `crates/server/tests/server/lost_foundings.rs` holds it to one group and its size, and to a repeat an hour later.

| Option, judged by reading | What stands against it |
|---|---|
| Derive the id from the charter alone | The id would no longer fix the first tenure's key, so a server could sign two beginnings of one group. |
| Drop a group that has no first commit after some time | A new rule of erasure. A late repeat would then get another id than the one that its profile has saved. |

## An attempt to refute the limit

By a model that did not write it. **The limit is true. A simple design would close it, at the price of a timer and a rule of erasure.**

On real processes, `group create` of 0.4.0 was killed just after the server had founded the group. After the server's upgrade, the new program's repeat finished that same group.
`server retire` rightly passes over an empty group. `status` counts it, which the manual now says.

The id is a weak reason to keep it. A group with no commit has no member and no link, so only its founder can have the id, and a repeat that got another would harm nobody. To drop such groups after a day would therefore be safe.
It would save 12 KiB for each lost founding, and bound nothing: whoever may found can as well keep groups with one commit.

To derive the tenure's key from the server's key and the charter would keep the id too. But that key could then never be erased, and a server with empty disks would found the group a second time.

## The limit is closed

A group with no commit has no member and no link, so only its founder can know of it. A leader that has seen one for an hour has the log erase it, with its key and its row in the directory.
A later repeat founds the group under another id, and the command line forgets the first. A group that is held, or whose chain has a second record, never lapses.

The hour is the leader's own timer, so no clock can bring it forward, and nothing new is stored. A new leader may wait an hour more. To let the client have the id first, the server would have to hand out its key under a seal, and could then never erase that key.

**Cost.** An application that calls `chartered`, and `create` over an hour later, must repeat the first.

**Test.** `a_founding_that_is_given_up_leaves_nothing_and_can_still_be_repeated`, seen to fail without the lapse, and `a_repeat_forgets_the_id_of_a_founding_that_has_lapsed` on real processes.

**The case `field/3` says nothing of this fix.** It wants the failed command to name the group at once, which depends on whether its cut comes before the founding's answer. On a busy machine it came after, and the case
passed 5 of 5 times with the fix and 4 of 4 without. With an earlier cut no client can have the id, and the case does not wait for the lapse.
At first `status` also stopped counting such a group. That was undone: it hid from the operator what the server holds, and would only have moved that case's cut to after the first commit.
