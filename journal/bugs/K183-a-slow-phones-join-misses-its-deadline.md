# K183: A slow phone's join misses its deadline

**Narrowed, and still open.** `scenarios/extra/slow-phones-hard.toml` has more phones, returns, churn, purges and a failover. In it no join is late (the longest took 10.9 s), but members who come back are.
A client that has just started knows nothing of its link, and asked for 128 slots of every stream's gap with its snapshot. Both libraries now ask for 256 in all, and at least 16 of each.
Violations of `everyone_in` fell from 21 to 5 of 7,900, in one run each on a busy machine. The cost is a page or more for a quick client with long gaps in three or more streams.
A log of every call of the late returns showed two causes. My guess, reads behind the user's own tail, was neither.

| Of 5 violations in one run | Cause | Mend |
|---|---|---|
| 2 | A resume during the set-up was timed across the moment at which the lab sets its clock, and seemed to take a day | The lab corrects the earlier reading |
| 3 | A handoff overtook the return, so its snapshot of 44 to 90 kB crossed twice, sometimes by two ways at once | Once an answer has begun, both libraries ask again without the gaps, which are paged. Second snapshots fell to 7 to 13 kB. |

A return with no saved cursors needs its first screens, as a join does, and still pays twice.
At `14f34982`, on 32 quiet cores, seeds 183 to 185 had 3, 1 and 0 late returns of about 7,600 visits each, the longest at 22.3 s. Those were not traced. What follows is the earlier record.

**The main cause is fixed. A join that meets two stalls and a handoff can still be a few seconds late.** Found by the lab.

## How it showed

`slow-phones.toml` gives a fifth of the clients 150 kbit/s, with a stall of 5 s in every 15. In one run of a release build of `c541890`, one join of 2,023 took 36.9 s, where the deadline is 20.
That breaks `everyone_in`. The join did finish, and every other gate held.

## Cause

I had the lab log each call of each slow client. Two joins were late in that run. Like the first, both had begun around the scenario's handoff.

1. The old tenure answers, and the home sends the snapshot and then the tail. The link stalls, and the tail fills the connection's buffers.
2. The client learns of the new tenure before it has the snapshot. So it drops the snapshot when that arrives, or drops the call at once if its own search found the handoff.
3. It asks again on the same connection. Cancelling a call does not recall what the home has handed over, so the new answer waits behind the dropped tail.
4. The client takes the home for late, and asks the authority too. The answers share the link, and the join fails at 20 s. The lab repeats it.
5. The repeated join waits for a verdict on the first one's entries, which comes behind its own tail: 9 to 16 s more.

It is not K182, which needs a client with no home. By reading, 0.3.0 has steps 1 to 4. Its lab was not run.

## Fix

In both cases of step 2, both libraries close the connection and ask on a new one.

I measured with a copy of the scenario in which nine clients of ten are slow, and 720 join within 12 s around the handoff. These are debug builds on a very busy machine,
where the handoff took 1 to 15 s. A longer one overtakes more joins, so only runs side by side compare well.

| Side by side, three seeds | Slow joins over 20 s, of 1,938 | Longest |
|---|---|---|
| No fix | 45 | 49.7 s |
| A new connection after a dropped snapshot | 8 | 42.1 s |

My first guess was that this was all. The log of those eight showed the dropped call.

| Side by side, three seeds | Slow joins over 20 s, of 1,938 | Longest |
|---|---|---|
| A new connection after a dropped call too | 0 | 14.9 s |
| That, and the fix of [K188](K188-an-arriving-answer-earns-no-time.md) | 0 | 14.8 s |

Two further runs without K188's fix had 2 late joins of 1,296, the longest at 35.4 s. Two with it, whose handoffs took 10 and 15 s, had 9, the longest at 22.7 s.

**Cost.** One handshake at the home for each opening of a session that a handoff overtakes. If the old connection carries other calls, the Rust client keeps both until those end.
The TypeScript client closes only a connection with no call, and a browser closes none, so there the wait stays. TypeScript was tested with mocks only.

**Tests**, each seen to fail first: `a_slow_join_that_a_handoff_overtakes...` (18.6 s without the fix, 7.8 s with it) and `a_join_that_is_sent_again_for_a_handoff...` in `server/slow_links.rs`,
and the two of "a new connection" in `routing.test.ts`.

## Still open

A join that begins in a stall is sent to all three replicas of the home, whose answers then share the link. If a handoff overtakes those, the next snapshot runs into the next stall.
In the two runs above such joins got in by themselves, up to 3 s late.

Taking the old tenure's snapshot would break the rule that a client never goes back to an ended tenure. Asking fewer replicas would slow every join that meets a paused one. Neither was built.
Step 5 stays too: a join that is left without a verdict could undo a later leave.

**Expected failure.** `a_join_that_meets_a_stall_and_a_handoff_is_in_time`, in `crates/server/tests/known/slow_phones.rs`. It first checks that the join is in time without the handoff.
