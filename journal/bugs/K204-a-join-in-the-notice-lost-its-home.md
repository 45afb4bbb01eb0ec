# K204: a join during a handoff's notice lost its home's card

**Outcome: closed by [cards in the stream](../decisions/cards-in-the-stream.md), and its expected failures pass.** The rest is as it was written before that.

**Fixed, but for one case.** Found by the tester of the record, a model, on real processes. Release 0.3.0 has it too.

**How it showed.** One replica of the target was down, and the first member from a home joined in the last 250 ms of a handoff. The owner then renewed or handed on, or the target
reached its reserve. After a retirement 9 to 11 of 12 such members could not find the group.

**Cause.** Cards that came during the notice were sent only once all of the target's replicas had the group, and not at all if it had gone further by then.

**Fix.** The source also sends them once after the activation, without waiting for every replica. If the group has gone further, it sends them to the last tenure before it erases
(`handoff/heirs.rs`). That takes cards from any earlier authority in its chain, but only of homes that it has none of. Both are single tries, and neither comes before an activation.
A replica also keeps a card for a fellow after the release, which it used to refuse.

| Option | Why not |
|---|---|
| Send them with the remainder | Writers would wait for them, and a card can be committed after the freeze. |
| Only send them after the activation | A renewal can come first, as when the source restarts. |
| Erase only after a yes | A full target would keep purged text at the source. |

**Tests.** The two `a_home_that_came_during_the_notice_*` in `crates/server/tests/server/telling_homes.rs` failed before. The tester's script strands 0 of 12 in each of its three ways, and in its control.

**Cost.** One more `Cards` for each 256 homes, if the target is not settled at the first question.

**Open.** A target that is at its reserve from the activation until the source erases takes no late card. The expected failure is
`a_late_card_is_kept_although_the_target_has_no_room_until_the_source_has_erased`, which forges that target's `No`.

**A handoff that the owner carries** has no cards, and adding them would change the parcels. But the source keeps its copy and lists the handoff, so the manual does not let it be retired,
and it sends them when the two talk again: `a_late_card_follows_a_carried_handoff_once_the_servers_talk_again`.
