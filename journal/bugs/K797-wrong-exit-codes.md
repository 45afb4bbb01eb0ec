# K797: wrong exit codes

**Fixed,** lately also [through a home](#withdrawals). Found by the testers of a season's use and of the guards, both models: the cases `season/12` and `season/13`.

| What showed | Cause | Now |
|---|---|---|
| `join` exits 0 though a circle refused it | It only warned. | The refusal's own code if nothing was done, and else 8 |
| A renewal that a block refuses "may or may not go on" | The authority gave out the attempt's number first, after which no unsigned no is final. | It checks the block first: 6 |
| A write over a quota, or the owner's under a block, exits 7 | Any request that had left counted as in doubt. | 6 if the authority answered the only copy |
| The manual promised 7 for a member's blocked write | The snapshot before it is refused. | The manual says 6. |

**What stays 7.** A block or a quota is not signed. If a home or a second replica was sent the write, that copy may land, and may even be what used the quota up. So 7 is the true code there.
Signing these refusals would not help, since a signed refusal promises that the entry never lands, and keeping that promise would put each refused write in the log.
TypeScript does not count copies, and gives `OutcomeUnknown` with the cause.

**Tests.** Two in `true_words.rs`, and `a_block_is_final_for_a_write_only_if_no_home_has_had_it`. Three older tests expected 0 of such a join, and now expect 4 or 8.
Two that expected 7 on real processes now take the code that fits the message, since load decides whether a second replica is asked.

## An argument that the rest is a limit

"Outcome unknown" is the true answer there. In one world the home drops the entry. In the other it sends it again once the block is lifted or the quota has refilled, before its deadline, and it lands. The client has the same bytes in both.
Only an authority that remembers the refusal can rule the second out, and remembering is a write to its log. If it did so for every refused write, a quota would limit nothing. If it did so for a few, the next would be unknown again.
The error names its cause, and the entry can be submitted again with no risk of landing twice.

**A second reader, a model, refuted this.** The authority could sign the refusal, and keep it final by refusing that author until the entry's deadline. That is one mark for each author, and not for each write.

## Withdrawals

**Built, in both libraries.** Before a call reports a block or a quota as an unknown outcome, it asks the authority to withdraw the entry. That keeps an ordinary refusal, with none of the text, and the call then fails with the block or the quota.

| Option | Why not |
|---|---|
| One mark for each author, up to a deadline | A message that is too long would take with it the purge that was signed in the same second. |
| A signed refusal for every such write | An outbox waits out a quota with the same bytes, and a batch is split and sent again. Both would have to sign anew. A flood would also reach the log unasked. |
| A flag on the request | A home could set it. And if the quota had refilled, the entry would land behind its author's later writes. |

**Cost.** One more round trip and one small command for each such failure. The same bytes can no longer be sent after a wait. A member causes at most 512 of those commands in 30 s, also while blocked.

**What stays unknown,** and truly: past those 512, another author's entry, one with under 30 s left, and a client that reaches only its home, whose word for a block is not believed.

**Tests.** The last three in `whole/refusals.rs`, of which the first was the expected failure, and `operators.test.ts`.
