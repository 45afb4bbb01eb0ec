# K391: A simulated tail stays behind

**Closed.** A request of the Rust client had two deadlines, and now has only the router's, as in TypeScript.
The test is `a_page_that_is_asked_for_again_has_the_time_that_its_first_answer_earned`.

At `c3fa9420`, one of the 1,240 seeds from 3910000 on failed:

    seed 3910945: Live: after 30s, user4's tail of 58d7f5 is at Some(309) of 337

The first guess was a waking that the fan-out lost at the handoff. But the tail had never begun: its session was still paging a gap of 668 kB, over servers' links of 2 Mbit/s.

| Second | What happened |
|---|---|
| 39.7 | The page is asked for, with a limit of 30 s. It shares the authority's link with a handoff's copy. |
| 64.7 | It has arrived, and its bytes have doubled the limit. But its tenure has ended, so it is asked for again. |
| 64.8 to 80 | The request tells the home that 5 s are left, by the first limit. The page needs 8, so each of three replicas drops it in turn. |
| 80 to 95 | Each further try says that no time is left, and is refused at once. The router, which has until 99.7, keeps trying. |

Nothing was lost, and the tail was not behind for good: it had just gone direct when the check ended. The same stale deadline also cut short the wait for a joiner's other sources, after a slow answer.
With the mend applied to that commit, the seed passes.
