# K712: a refused entry that was sent again passed the quota

Found by the tester of rules and guards, a model (the case `guards/08`). Under a quota of 2 MiB, 188 MiB of the same refused messages went through the log.

**Cause.** An entry is charged only the first time, so that whoever relays it cannot spend its author's quota. But a kept refusal was found only once the entry had been logged again.

**Fix.** A kept refusal is answered before the log. That alone left three ways, each shown by a test that failed first:

- Copies that were sent at once, or in one request, all got there before the first was judged: 1.2 MB for one entry of 60 kB. A copy now waits for the first.
- Once a member had 1,024 kept refusals, further ones were not kept, and so not charged. They are now.
- The reverse: a circle's creation that anyone sent to a wrong stream was charged to its author each time, 7 KiB a go. It no longer is.

At first every copy waited. But clients repeat unanswered entries ahead of new ones, so their requests then went through the log in turn, and `fifty_messages_at_once_land_in_order_in_the_time_of_one`
failed on 19 of 30 seeds, against none of 0.5.0's. A request with something new now waits only behind 16 copies. So at each replica the log can still carry 16 times a quota, and no more.

Not tried: a stranger's messages that share a request with a join still reach the log uncharged, by the code. New keys are free, so no quota of theirs could stop that.

**Tests.** In `bounded/caused_commits.rs`: `an_entry_enters_the_log_once_however_often_it_is_sent`, `refusals_count_also_once_no_more_are_kept`
and `nobody_spends_anothers_quota_by_sending_their_entry_to_the_wrong_circle`.
