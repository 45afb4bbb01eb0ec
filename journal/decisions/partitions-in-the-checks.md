# Partitions, and faults in the middle of a step

**Problem.** 45 random runs missed [K715](../bugs/K715-two-servers-govern-one-group.md), because each fault came after a step had ended, and the owner acted on one side only. The simulation had since gained partitions with no crashes. `checks/` had none.

## On real processes

The part `partitions` splits five servers in two, with five groups that each have another plot.

| Question | Options | Chosen |
|---|---|---|
| How is a client put on one side? | A namespace for each side; a transport that refuses the other side | The transport. A client that reaches both would carry the news across. The price is that only TypeScript's users are confined, and the command line only appoints and settles. |
| Who governs? | `status`; a write to each server | A write, by a new device that reaches only that server. The promise is about receipts. |
| One group in many rounds, or many at once? | | Many. A round waits twice for the promised minute. |
| In CI? | | No. A round takes over three minutes, and needs a network of its own. `checks/all` has it. |

Against 0.5.0 all five new rules fail: two servers gave receipts in five groups of five, a minute and more after the link was back. It has no `group settle`, so four of those failures say little more than that. Each rule also fails on a doctored record.

A wrong lead: the hook that hears of every failed check heard `Chain.Link`. The client tries an honest server's end of another branch, and takes that error back. This part excuses just that place.

## In the simulation

`Partitions` and `Standbys` now kill, pause or cut the power of a server up to 30 ms, 200 ms, 1 s or 40 s into a step. At times the link comes back during the rescue.

| Faults in the middle of | 40 seeds of `Partitions` | 40 of `Standbys` |
|---|---|---|
| An order or a handoff | 151 | 25 |
| An appointment | | 126 |
| A rescue | 67, and 32 links that came back | 45 |
| A settlement | 59 | |

None failed. Later draws found [K1081](../bugs/K1081-a-promise-on-a-beaten-branch.md). A settlement that fails is now repeated once, when all is well again. The planted fault `NobodyYields` breaks `OneHistory`.
