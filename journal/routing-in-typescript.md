# The TypeScript client's way through a home

## The problem

The TypeScript client raced a flat list of addresses, the home's and then the authority's, with its own hedge times, demotions
and an inquiry about crowding. The Rust client did the same job by other rules. Once servers sent status frames, silence had
one meaning, and both could follow [one rule](../docs/protocol.md#routing).

## What was built

A `Link` chooses among one server's replicas, and a `Router` between the home and going direct. The flat list was not kept: a home that
says "wait" must hold back the authority's addresses and its own other replicas alike, but for different times.

- **One judge of silence.** `Pulse.watch` serves the link, the router and the tail. It waits for the promised period and then,
  on a second timer, for the margin. JavaScript runs timers before it reads sockets, so with one timer a thread that had been
  verifying a large snapshot would call a live server silent. That is from reasoning, not from a failure that was seen.
- **A spot check's grace counts only time spent waiting for a frame.** A browser verifies about 700 commits a second, and
  must not blame its home for its own backlog.
- **"Wait" is distrusted on both ways.** A deposed authority could say it for ever, so a direct request also asks the
  chain's sources after most of its time limit.

## Wrong guesses

- That the port would be smaller. `src/client` went from 1,700 lines to 2,065. `caller.ts` and `outage.ts`, 267 lines, gave way to
  415, and spot checks added 105.
- That the check from outside could still get `Busy` from a crowd of 1,600 joins. They now wait. A join by a member at the limit on
  unread snapshots was tried next, but that commits first and rightly answers `Unavailable`. The case now comes from a flood of messages.
