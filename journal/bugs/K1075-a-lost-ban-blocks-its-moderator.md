# K1075: a lost ban blocks every write of its moderator

**Fixed.** A lead of the tester of the operator's tools, a model: `lost --repeat` said "busy" after a restore of an old backup. With a lost ban it is worse. The ban stays undone, and since removals go first, all that moderator's writes fail.
That lasts until the server's time has caught up: two minutes with no witness, or until `confirm-time` if the backup is over 7 days old.

**Cause, by reading.** A restored server goes by its backup's time at first, and refuses a deadline from after the backup as too far off. The client keeps the original bytes until their deadline has passed by that time, since they could still land.

**What failed.** I took the cause to be that a new signing's deadline must follow the last one's, and lifted that bound where the server could not take it. The test failed as before, and the change was dropped. That bound would still have to go.
Signing anew while the original can land would let a ban land twice, perhaps after an unban. So the fix is more likely the server's: a tenure that begins while the time is in doubt could take deadlines up to the time that its clocks claim. That was not tried.

## The fix

The premise was wrong. The authority keeps a member's `DeadlineTooFar` until that deadline, so the original cannot land. One sentence of the protocol and a comment said otherwise, and the libraries followed them.
Both now sign anew after that refusal, by the server's present time, and drop the bound on the next deadline.

**Costs.** A further loss can take the kept refusal. A relay that held the first bytes could then land them too, unless they name an epoch.
By reading, a decision that is made while the server's time is behind has an early stamp, and so passes for a repeat. That was so before, and is not mended.

**Tests.** `a_lost_ban_is_repeated_at_a_server_that_still_goes_by_its_backups_time`, seen to fail. `vectors/outbox.json` holds TypeScript to the same step.
