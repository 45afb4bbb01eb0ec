# Telling the operator that upkeep keeps failing

Retention dropped its errors, and a refill and a standby's feed only logged theirs. `status` passed, or advised waiting, through K703, K708 and K900.

`Duties` in `host` keeps the first and the last failure of each task, and the cause. A handle clears its row when it is dropped, so a former leader or a dismissed standby leaves none.
Retention, checkpoints, the store's chores, refills and feeds report there.

| Question | Choice |
|---|---|
| When does it "keep failing"? | When it fails again 10 s or more after the first failure. At first it was 10 s after any failure, which would have listed a long, sound refill that followed one. |
| Does `/health` fail? | No. A standby that is away must not take its authority out of a balancer. |
| Does `status --wait` fail? | It warns, as of other faults of the whole server, since a restart may be the remedy. |

A task that is wrong without failing, as in K701, is not seen. The simulation and the check from outside look for that.
The four tests in `replayed/duties.rs` failed with the list switched off.
