# K61: A former authority gives receipts for writes that are not saved

**Fixed as far as anyone who knows better is heard. The rest is a [stated limit](../../docs/promises.md#nobody-who-knows-better-is-heard).** [Stapled vouches](../decisions/stapled-vouches.md) have since replaced most of the
questions below, and a session that only reads hears within minutes. The last test is now in `crates/server/tests/server/unheard.rs`.

Found by a model that read the journal and the manual.

**How it showed.** A member missed a handoff, and the former authority went on with its old state and key. The member's next write got a receipt, and was not
in the true history, although the client had the new authority among its hints.

**Cause.** A call asked nobody but the last authority that it knew, and its home. Only a session asked a hint, after a minute or two.

**Fix.** Both libraries ask every hint for the chain beside a write or a snapshot, a join included, and hold the answer until those have spoken
([the rule](../../docs/spec/protocol.md#other-sources), `corroboration.rs` and `corroboration.ts`). Nothing changes on the wire.

| Option | Why not |
|---|---|
| Ask one hint | It may be the dead one, or a liar |
| Ask only where no home carries the answer | Built first. The home may have missed the handoff too. |
| Spare joins through a home | Built second, for the sake of their budget. A newcomer with an old link then gets a false first screen. |
| Ask for spot checks, pages and reopened tails too | All of a home's users make those at once after an outage, and the largest homes would get three handshakes from each |
| Ask former servers through a home too | Every joiner and writer would call the source of a handoff just after it. Two existing tests forbid that. |
| Ask the home of a user with `Options::direct` | An existing test forbids it. A stored state has that home among its hints, and it is then asked. |

**Tests.** `crates/server/tests/server/missed_handoffs.rs`, whose first test was the expected failure, and `missed-handoffs.test.ts`. They were seen to fail without the fix.

**Cost.** One handshake at each hint, of which a link has up to three: for a join, for each command, and then for a writer at most once in 10 s, or in 10 minutes
through a home. That answer comes no sooner than three round trips to the farthest hint, and a second later if one is silent for the first time. So joins with a paused hint miss their budget of 600 ms.
The budgets of the scenarios on many machines were not measured again. A hint learns when a client is active. The simulated crowds keep within their bounds.

## What remains

| Case | Why |
|---|---|
| No source that the client can call knows better | In one world the group has moved, and in the other it has not. Every server that the client hears sends the same bytes in both, so it must take the receipt in both or in neither. A browser that can call only its home is often in this case. |
| The source that knows is over a second slower than the answer | In the other world that source is dead and the authority is the true one. Until it speaks the two are the same. Any bounded wait has this case, and an unbounded one lets a dead hint stop its group. |
| It was silent the last time, and has come back | **A choice.** Waiting would add a second to most writes for as long as a hint is dead, as a retired server is for good. It is still asked, so the next answer of that run is right. Short runs wait for it again [after 30 s to an hour](K123-a-silent-former-server-slows-each-command.md). |
| It was asked in the last 10 s, or 10 minutes through a home, or it is a former server and the answer came through a home | **A choice.** Asking beside every write would close it, but for the time that a hint takes to learn. It would cost each hint a handshake for each of thousands of writes a second, and show it the moment of every write to a hidden circle. |
| A session only reads | The same choice. It hears from its home, or within an hour or two from a hint. |

The expected failure, of the fourth row, is `a_hint_that_was_asked_just_before_a_handoff_is_asked_again`, in `crates/server/tests/known/missed_handoffs.rs`.

## An attempt to refute the limit

By a model that did not write the argument.
**It stands, and its test is kept.** By reading, a vouch counts from its own time, so its 10 s and a question's do not add up, and a witness signs only its last record, whichever servers are named.
A fast witness's clock widens the window, as the manual says. The stories `formerAuthority`, `staleHome`, `keptOrder`, `twoReleases` and `sulking` of `checks/` hold on real processes.

## A reverted source serves beside its successor

The tester of limits, a model, showed it on real processes (the case `limits/06`), and it still fails now that servers compare branches. A start waits for nobody, and the successor keeps the
addresses of a former server that has erased its copy only in memory. The successor now polls the former servers that its log has stored, and [a start listens](../decisions/the-start-rule-and-the-lease.md) for it.
The test is `a_source_that_goes_back_to_before_its_handoff_confirms_nothing` in `one_history/starts.rs`, which was the expected failure. The case passes.

**Open:** a source with no witness that its successor cannot reach still serves. That is claim A of the decision. The expected failure is in `crates/server/tests/known/two_histories.rs`.

The argument, for a second reader. In one run the source is rebooted. In the other it hands the group on, goes back to the disks of the first, and starts, while no successor or witness reaches it. Its disks and all that it receives are the same.
A plain reboot with no witness must need no operator, so it serves in the first run after some finite wait, and so in the second. A longer wait only moves the bound. New positions would keep its receipts from colliding, but they would still be lost.

A second reader, a model, tried to refute that. **It stands for a successor that cannot reach the source.** It does not cover one that could and does not call: the fifth former server, and [K1222](K1222-a-former-server-of-0.5.0-is-never-called.md).

## The age of a word is a bug

That a source's word stands for 10 s, or 10 minutes through a home, had stood among the limits that no design closes. It is a price: a word that is newer than the request would cost each join a handshake with each hint, which doubles its wait.
So it is open. The expected failure is `a_hint_that_was_asked_just_before_a_handoff_is_asked_again`, in `one_history/unheard.rs`.

## With a named witness

**For honest servers, what is left is the third limit of [two of three](../decisions/two-of-three.md):** a copy of all disks, under a server that has nobody to ask. A server that names a witness records a tick after each release, and now goes on ticking when it has no group left, so a witness that was down then still gets one.
Its disks from before the handoff then show at the next start, whoever else is cut off. `a_source_that_goes_back_to_just_before_its_handoff_is_told_so_by_its_witness` is the test.

The age of a hint's word matters only beside a former server that signs: a liar, one under that limit, or one that a person has risked. It stays a price that the manual states, with its expected failure.

## The standby is waited for again

**Fixed.** To spare newcomers a silent standby's second ([K733](K733-a-silent-standby-delays-newcomers.md)), both clients had stopped waiting for its word. But a group is also rescued from a server that lies, and with two servers every rescue from a silent one takes the risk.
A newcomer then got the old server's receipt, although the standby would have told them in time. That was a weaker promise than 0.6.0's. The standby is now a hint like any other.

A frozen standby and a distant one that has rescued the group are alike until the latter speaks, so no client can have both. The second that it costs is [K2181](K2181-a-silent-hint-slows-every-newcomer.md). A live standby's vouch comes with the answer, and costs nothing.

**Test.** `strays::so_does_the_default_client_after_a_rescue_that_risked_a_fork` was the expected failure.
