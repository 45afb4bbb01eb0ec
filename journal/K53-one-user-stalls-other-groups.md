# K53: One user stalls every other group

**Open. No fix has been tried.** Found by the tester of greedy callers, a model, with their scripts `stress/09`, `10`, `11` and `16`.

## How it shows

A member opens 256 direct tails, has 240 kB written and hangs up, 30 times. Three seconds after they have gone, a message in another group
does not reach its reader within 30 s.

## Cause

`RateLimit::spend` (`tail/src/rate_limit.rs`) charges a frame when it is ready, and nothing gives that back when its tail is dropped. The
other ways are alike: work stays queued after its caller has gone.

## Expected failures

- `tails_that_have_hung_up_delay_no_other_groups_tail`, in `crates/server/tests/known/greedy_users.rs`

Also run once with the trigger left out. With one tail each time the message comes.

No test shows a follower's old slots, abandoned opens, retries, or pages that slow joins. Those cost processor time, which simulated time
does not count.
