# K123: a silent former server costs each command a second

**Open. No fix has been tried.** Found by the tester of the clients' second fixes, a model, on real processes, with a control that passed.

**How it shows.** After a handoff the old server falls silent, and each `send` takes 1.02 s where it took 0.03. Node also exits 9 s after `transport.close()`. It came with [K61](K61-a-former-authority-gives-receipts.md)'s fix.

**Cause.** A hint's silence is not saved, and each command is a new run. TypeScript's question cannot be cancelled.

**Worth trying.** Save the silence with the group's state.

**Expected failure.** "a hint that was silent in the last run costs the next run nothing"
