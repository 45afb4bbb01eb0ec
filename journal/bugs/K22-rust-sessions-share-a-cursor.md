# Rust: a second session lost messages, one ended early, and merges undid rewinds

**Found by** the testers of the clients and of members who return, both models, with the scripts `clients/13`, `clients/14`,
`clients/15` and `returns/1`.

| Seen | Cause | Fix |
|---|---|---|
| The slower of two sessions delivered 1 of 10 messages | Both filtered by the group's one cursor, and the slower lowered it | Each session has its own copy (`delivery.rs`). The group keeps the furthest. |
| `None` at position 130 of 1,002 | A reopening dropped the gaps and then failed, which looked like having caught up | The session remembers that its snapshot is outdated |
| One kick gave `StreamRemoved` at every start, and true messages were skipped after a fork | `merge_since` took the larger cursor, whatever `base` was | A three-way merge. A stream that this process has rewound keeps this process's cursor. |

Reading found two more. A session with events queued carried the cursor past a rewind that another call had made. It now stays under
the rewind, and opens again. A first screen of a new stream skipped or repeated, and now follows [the rule](../decisions/where-a-stream-starts.md).

Refusing a second session, as TypeScript does, would have broken the documented "may be used at once". Rewinds are still not stored:
a merge that brings another process's false cursor brings its false head too, so the fork is found and rewound again.

**Tests.** `crates/client/tests/client/cursors.rs`, the seeded `mixed.rs`, and the two about rewinds in the server's
`sealed_history.rs`. All eight failed without the fix. The scripts pass now, with and without their controls.

`returns/1` can no longer be set up, since its former authority now [stays shut on three copies](K6-copies-passed-for-the-disks.md). A copy of the script that runs `confirm-copies` there, and is otherwise the same,
misses positions 5 to 12 on 0.3.0. It now delivers every true position, and so does its control.

**A test that changed.** `a_snapshot_lists_a_whole_allowance_...` asked for screens of one commit in 24 new circles of a group that had
been read, and so expected the very skip that is the bug. It now opens once with 1,024 gaps and once, unread, with 88 screens, which
outweigh a snapshot's pages too. Each opening keeps the limit on bytes.

**Cost.** Each session holds a copy of the cursors.

## What the fix left, and what it broke

**Found by** the tester of the clients' fixes, a model, with the scripts `r-clients/2a`, `2b` and `4`.

| Seen | Cause | Fix |
|---|---|---|
| A merge brought back a cursor from before a kick, and commits came twice | A dropped cursor had no position to compare | It keeps one (`Progress::Left`), and only a cursor past it outlasts it |
| After one session had dropped a cursor, another could never bring it back | The same | The same |
| After `clear_cursors`, a first screen of 5 had over 100 commits | The open session put a new circle's cursor back, so the group looked read | A session from before the call no longer moves the group's cursors |

**Tests.** In `cursors.rs`: `a_merge_brings_back_no_cursor_...`, `a_session_that_reads_on_after_a_return_...` and
`an_open_session_does_not_undo_...`. All failed without the fix. The scripts pass now, with and without their controls.
`a_snapshot_lists_a_whole_allowance_...` has its opening of 1,000 gaps and 24 screens again, whose new circles come from the admission.
`a_return_to_the_whole_history_repeats_nothing_...` expected the messages just before a kick to be skipped, when a snapshot told of it.
It now wants every position once.
