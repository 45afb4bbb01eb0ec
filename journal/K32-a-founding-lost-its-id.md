# K32: a founding that lost its link left a group whose id nobody had

**Found by** the tester of the field cases, a model (the tester's script `field/3`).

**How it showed.** `group create` exited 3 or 7 after the server had founded the group. The id was nowhere, a repeat founded a second group, and the first stayed for good.

**Cause.** `Client::found` drew the charter's salt itself, and dropped the charter and the group on any failure.

**Fix.** A server already answers a repeated charter with the same group. So the command line saves the charter before it is sent, saves the group as soon as it
has an id, and repeats with the same charter. A `Client` keeps the charter of a failed or cancelled `found` for the next one with that server and name. The steps are public,
for applications that must outlast a restart. A first commit that is refused because an earlier try made it counts as done. The TypeScript client founds no groups.

**Tests.** `a_founding_that_is_repeated_finishes_the_same_group` in `crates/client/tests/client/unanswered.rs`, and `crates/guildhall/tests/cli/unanswered.rs`.

**Cost.** One more file is written and removed for each `group create`. A founding that nobody repeats still leaves an empty group on the server.

The library's test was seen to fail without the fix.

**Script.** `field/3` still exited 1, and its control passed. It wants the id after the failed command, and in that run its cut came before the founding's answer, when no client can know
the id. A copy that cuts 0.4 s later passes. So does one that keeps the cut, repeats the command, and requires that the server has one group, which works.
