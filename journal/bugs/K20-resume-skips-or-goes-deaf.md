# `tail --resume` skipped a new circle's messages, and went deaf after a rejoin

**Fixed.** The authority names the first admission ([turns](../decisions/turns.md)), so both searches and the time of the last look are gone. A stay that ended before its stream reached format 3, and that no session saw, is only pointed to. What follows is from before that.

**Found by** the testers of the clients and of homes, both models, with the scripts `clients/01`, `clients/02`, `home/01` and `home/02`.
Of 50 messages in a circle that was entered between two runs, 20 came. After a rejoin, `tail GROUP/CIRCLE --resume` said "no longer in"
on every run. `join` by a link to a circle moved the group-wide stream's resume point past unread messages. All exited 0.

**Cause.** The command line decided by itself where a stream starts: it gave every stream without a cursor the newest 20, which hid from
the library that it was new. It ended at the first half of a rejoin's two events, before the second had raised the cursor.

**Fix.** Under `--resume` it restores the cursors that it has and invents none, so the library's [rule](../decisions/where-a-stream-starts.md) holds.
It saves the cursor after each `StreamAdded` and `StreamRemoved`, and ends only when the stream has no cursor left. A `join` in a group
that has been read restores the cursors of the link's streams, and leaves the others alone. The first run marks every stream, also
those that it does not show, or the next would take them for new. A profile never drops its last cursor, which is how it remembers
that the group was read.

That the commits of a circle before the user's acceptance do not come on the tail is the rule, and no bug: `history` reads them.

**Tests.** `crates/guildhall/tests/cli/resuming.rs`. Three of its four failed without the fix. The fourth guards the last cursor, which
the old program never dropped. The four scripts fail at `2f16cb8`, and pass now with and without their controls.

**Cost.** A profile of `2f16cb8` may say "removed" once for each circle that it left earlier, and shows a stream that it never tailed
from the admission.

## The fix skipped a stay between two runs

**Found by** the tester of the clients' fixes, a model, with the script `r-clients/3`. The user entered a circle with full history, was
sent a message, left and came back, all between two runs. The message was never shown, with exit 0. `2f16cb8` showed it among its newest 20.

**Cause.** [The rule](../decisions/where-a-stream-starts.md) cut a screen after the user's last removal, whether or not that stay had been delivered,
and `tail` asked for no screen of a new circle. What was unread when a snapshot told of a removal was skipped after a return too.

**Fix.** Both libraries and the profile remember where each of the last 1,024 dropped cursors was, and a return goes on from there. Any
other new stream gets an uncut screen, which in `tail` is `-n` long. If that starts above the floor, `tail` says so, and names `history`.

**Tests.** `a_stay_between_two_runs_is_shown_once`, "a return skips no stay" in both libraries, and the vectors. The three failed without
the fix. The script passes now, with and without its control. The load generator's watcher has its own copy of the rule, and its
`no_gaps` gate failed for four returns until it too expected them from where the reader had stopped.

**Cost.** Up to 80 KB more in a Rust state, and 40 KB in TypeScript's. A return to full history delivers all that came since the removal.

## A first stay before the screen

With `-n 1`, or 20 more commits before the second run, the first stay was pointed to and not shown. An open session that missed a whole stay did the same. The roster has only the latest admission.

**Fix.** Both libraries and the profile keep the time at which the reader last had all of its streams, by a snapshot or a spot check. A new circle is read back to that time,
and starts at the earliest admission found (`stays.rs`, `stays.ts`). A state of 0.3.0 has no such time, and is not searched: it does not say which stays it has delivered.

| Option | Why not |
|---|---|
| Search back to the floor | Built. Entering any circle with full history then reads all of it before the session goes on. |
| Take the time from the group-wide cursor | `join` and a stopped run move that cursor without showing new circles |
| The authority names the first admission | Not built. It would have to keep every former member, and the wire has no signed place for it. |

**Tests.** `a_first_stay_is_shown_although_it_ended_before_the_screen`, and "stays that no session saw are delivered from the first" in both libraries. All were seen to fail without the fix.
`a_new_circle_is_searched_no_further_back_than_the_last_spot_check` holds the cost.

**Cost.** On entering a circle with full history, a session first reads what that circle got since the last look. For 20,000 commits on loopback, TypeScript took 4.5 s if all were
newer than the look, and 28 ms if none was.

**Still open.** A stay that no run saw, if a run came between its end and the return. It is pointed to, and `history` has it. The expected failure is
`a_first_stay_is_shown_although_a_run_came_between_it_and_the_return`.

## A ban took the search back to the floor

A lead of the tester of the handoff's third fixes, a model. The search took every ban of the user for the end of a stay, and looked for its beginning. An outsider can be banned too, so it then read the whole circle: 1.15 MB in the test.

**Fix.** After a ban, the search stops at the last look. A stay that was open then had a cursor, and is not searched for.

**Tests.** `a_ban_before_the_first_entry_does_not_take_the_search_past_the_last_look`, and the same in `stays.test.ts`. Both were seen to fail without the fix.
