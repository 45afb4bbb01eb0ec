# K634: a loss in the middle of a read looks like a fork

**Open.** Found by the rule `noLiesOrCrashes` in `checks/`, on real processes, in TypeScript, once in 35 losses.

A client took an answer from an authority that ran on after a rescue, and learned of the loss while it checked that answer's receipts. It then read its admission from the new authority, under the lost head.
The call failed, and said that this honest server had failed the check `Fork`. Nothing false was delivered.
