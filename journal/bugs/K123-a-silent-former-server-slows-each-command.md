# K123: a silent former server costs each command a second

**Fixed.** Found by the tester of the clients' second fixes, a model, on real processes, with a control that passed.

**How it shows.** After a handoff the old server falls silent, and each `send` takes 1.02 s where it took 0.03. Node also exits 9 s after `transport.close()`. It came with [K61](K61-a-former-authority-gives-receipts.md)'s fix.

**Cause.** A hint's silence is not saved, and each command is a new run. TypeScript's question cannot be cancelled.

**Fix.** The profile and TypeScript's state keep when an answer first and last waited in vain for each hint. Rust has `Group::silences`, since the shape of `GroupState` is fixed.
A later run still asks the hint, and does not wait for it for as long again as it has been silent, from 30 s to an hour. An answer ends that.
In Node, a call whose transport is closed tries no further replica.

| Option | Why not |
|---|---|
| Keep the silence until the hint answers | A command ends before a hint that is slower than the authority has spoken. It would never be heard again, and K61 would be back. |
| Note every question that meets silence | The user's own outage would mark every hint |
| End Node's question when the wait ends | A slow hint would never be heard |

**Tests.** "a hint that was silent in the last run costs the next run nothing" was the expected failure. `a_later_run_waits_for_a_silent_hint_only_once_it_may_be_back` and `closing.test.ts` were
seen to fail without the fix. On real processes, each `send` took 1.02 s before. After, the first took 1.04 s and the next two 27 and 43 ms. Node exited 17 ms after `close()`, where it took 8,964.

**Cost.** One command still waits a second whenever that time has run out. Until then, commands may miss a hint that has come back and is slower than a former authority.

## Two short silences counted as a long one

A lead of the tester of the handoff's third fixes, a model. Two vain waits an hour apart, with no run between them, counted as an hour's silence. So the hint was not waited for in the next hour.

**Fix.** A vain wait at most doubles the silence, in both libraries. To begin anew after each gap would cost someone who runs a command every few minutes a second each time.

**Tests.** "two short silences an hour apart are not taken for a long one", in both. They were seen to fail without the fix.

**Cost.** It takes eight vain waits to reach an hour, however far apart they are.
