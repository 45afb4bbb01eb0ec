# K113: one replica's slow log disk held up every write

**Found by** the second tester of the record, a model, with their script 4.

**How it showed.** Each call to the leader's disk took 1.5 s more. It kept the lead, and writes took 12.7 s at the median and 18 s at most. With that replica killed they took 67 ms.

**Cause.** A commit waits for its leader's disk, and an answer for that of the replica which gives it. The log stepped aside only for one write of over 5 s, and the watch for hangs covered only the store.

**Fix.** The log keeps the times of its recent writes. At each look, a replica whose longest took over 250 ms asks its fellows whether all theirs of the last 5 s took a quarter of that
(`replica/src/slow_logs.rs`). After four such looks on end it is unfit. It then yields the lead, its trunks, its tails and every request, as it would by dying, but still takes entries.
- All three write the same entries, so their times compare. Disks that are all slow leave nobody outpaced, and the lead cannot circle.
- A replica that is outpaced writes its ballot again when it has nothing else to write. Without that, rare writes would never show a slow disk, and an idle server never a mended one.
- Only passing the lead on, as the tester advised, was not tried. A slow follower answers its own callers as late, and tells them to wait meanwhile.
- 250 ms is about what replacing a dead leader takes. Four looks mean that one stalled write must last as long as a hang of the store.

**Results** of the script, on a debug build and a busy machine:

| Fault | Sends | Median | Longest |
|---|---|---|---|
| 1.5 s for each call | 564 | 178 ms | 4.3 s |
| 1 s for each sync | 555 | 184 ms | 2.3 s |
| The replica is killed | 623 | 169 ms | 1.3 s |

**Cost.** Writes wait for up to 5 s before the replica has yielded. While it does, `status` fails and it makes up to one write a second in each log.
A disk that is slow by under 250 ms a write, or under four times, keeps its duties. So does one whose slow writes are over a second apart.

**Tests.** `server/slow_logs.rs`. Three of its five failed without the fix. The other two show that one slow write, and three slow disks, move nothing.
